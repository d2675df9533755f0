# Parsed routines did not count

- **Found by:** an independent tester of tenant isolation (a model).
- **Symptom:** Calls of 400 functions of 250 KB aborted the node. `DO` blocks that were nested 100 deep took 1.5 GiB.
- **Cause:** A program takes up to 60 times the size of its text. The cache counted only SQL expressions, and nothing counted a running block.
- **Fix:** A program reserves the size that the allocator has measured. A connection's cache holds at most 4 MiB, or one program.
- **Cost:** A connection that alternates between more than 4 MiB of programs parses them again.
- **Test:** `programs_of_called_routines` and `programs_of_running_blocks` in `crates/engine/tests/engine/memory_growth.rs`.
