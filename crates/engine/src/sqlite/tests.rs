//! The authorizer by itself. In the public interface, translation refuses some of these first.

use std::rc::Rc;

use tenure_runtime::limits::Limits;

use super::temp_file::TempFile;
use super::{Handle, initialize_sqlite};

#[test]
fn authorizer_denies_files_and_transaction_control() {
    initialize_sqlite().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file.db").display().to_string();
    let handle = Handle::open(Rc::new(TempFile::new()), &Limits::default()).unwrap();
    for sql in [
        &format!("ATTACH '{path}' AS other"),
        &format!("VACUUM INTO '{path}'"),
        &format!("VACUUM INTO 'file:' || '{path}?vfs=unix'"),
        "ATTACH '' AS other",
        "BEGIN",
        "SAVEPOINT s",
    ] {
        let result = handle
            .prepare_client_statement(sql, false)
            .and_then(|(statement, _)| statement.unwrap().step());
        assert!(
            result
                .as_ref()
                .is_err_and(|error| error.message.contains("authoriz")),
            "{sql}: {result:?}"
        );
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
