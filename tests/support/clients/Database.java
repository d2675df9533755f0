import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/** A new database under `migrate`, operated through the `tenure` command as a user would. */
final class Database {
  final String name = "test_" + UUID.randomUUID().toString().replace("-", "");
  final String url;

  Database() throws IOException, InterruptedException {
    var created = runCommand("create", "--session-state=migrate", "--autoscale=false");
    var uri = URI.create(findField(created, "uri"));
    url = "jdbc:postgresql://%s:%d/%s?user=%s&password=%s"
        .formatted(uri.getHost(), uri.getPort(), name, name, findField(created, "password"));
  }

  void moveWriter(String... flags) throws IOException, InterruptedException {
    var handoff = runCommand("move", flags);
    if (findField(handoff, "from_node").equals(findField(handoff, "to_node"))) {
      throw new AssertionError("the writer did not move: " + handoff);
    }
  }

  static void replaceGateway() throws IOException, InterruptedException {
    runProcess(List.of("tenure", "node", "replace", "gateway-1"));
  }

  /** Stops the database once the leases of its closed sessions have ended. */
  void stopWriter() throws IOException, InterruptedException {
    while (!findField(runCommand("show"), "session_count").equals("0")) {
      Thread.sleep(10);
    }
    runCommand("stop");
  }

  private String runCommand(String command, String... flags)
      throws IOException, InterruptedException {
    var argv = new ArrayList<>(List.of("tenure", "db", command, name, "--json"));
    argv.addAll(List.of(flags));
    return runProcess(argv);
  }

  private static String runProcess(List<String> argv) throws IOException, InterruptedException {
    var process = new ProcessBuilder(argv).redirectErrorStream(true).start();
    var output = new String(process.getInputStream().readAllBytes());
    if (process.waitFor() != 0) {
      throw new IOException(argv + " failed: " + output);
    }
    return output;
  }

  private static String findField(String json, String key) {
    var pattern = Pattern.compile("\"" + key + "\": \"?([^\",]*)");
    return pattern.matcher(json).results().findFirst().orElseThrow().group(1);
  }
}
