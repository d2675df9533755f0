# A small portal could keep a large input buffer

**Found by** an independent tester of isolation (a model), from reading the code.

**Cause.** A message was a slice of the input buffer, so each of 256 portals could keep 64 KiB or more while it was charged a few bytes.

**Fix.** A message is copied out of a buffer that has grown beyond 1 KiB, unless it has a charge of its own.

**Cost.** One allocation and copy for each such message.

**Test.** `small_message_does_not_keep_a_large_input_buffer` in the gateway's `wire/client.rs`.
