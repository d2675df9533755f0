# Abandons a nested ActiveRecord transaction. `outcomes.rs` describes the dialog.

require "active_record"

$stdout.sync = true
ActiveRecord::Base.establish_connection(ENV.fetch("DATABASE_URL"))
begin
  ActiveRecord::Base.transaction do
    ActiveRecord::Base.connection.execute("INSERT INTO orders VALUES (1)")
    ActiveRecord::Base.transaction(requires_new: true) do
      ActiveRecord::Base.connection.execute("SELECT 1")
      puts "ready"
      $stdin.gets
      raise ArgumentError, "the application abandons an optional step"
    end
  rescue StandardError
    nil
  end
  puts "committed"
rescue ActiveRecord::StatementInvalid => error
  puts error.cause.result.error_field(PG::PG_DIAG_SQLSTATE)
end
