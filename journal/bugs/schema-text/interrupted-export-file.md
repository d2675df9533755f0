# An interrupted export left an empty hidden file

**Found by** an independent tester of export (a model).

**Cause.** The conversion's thread opened the temporary file by name after the signal had removed it, which created it again.

**Fix.** The file is in a temporary directory, so it cannot be created once that is gone. The removal repeats while the thread adds files.

**Test.** `a_work_directory_is_removed_while_a_thread_creates_files` in `src/admin/transfer/mod.rs`.
