//! Tells a Raft log from one that was initialized separately, as for a restore.
//!
//! Both start at term 1 and index 0, so Raft would take their different entries for the same ones.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::file_format::{self, MemberIdentity, ReadError};

/// Random for each initialization. The default is that of a log from before cluster version 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogOrigin(pub u64);

/// It is written before the log's first entry, and means nothing while the log is empty.
pub struct OriginFile {
    path: PathBuf,
    identity: MemberIdentity,
    origin: Mutex<LogOrigin>,
}

impl OriginFile {
    pub fn open(path: PathBuf, identity: MemberIdentity) -> Result<Self, ReadError> {
        let mut origin = LogOrigin::default();
        if let Some(contents) = file_format::read_optional_file(&path)? {
            let [payload] = file_format::parse_file(&contents, identity)?[..] else {
                return Err(ReadError::Corrupt("the origin is incomplete".into()));
            };
            origin = file_format::decode_value(payload)?;
        }
        Ok(Self {
            path,
            identity,
            origin: origin.into(),
        })
    }

    pub fn get_origin(&self) -> LogOrigin {
        *self.origin.lock()
    }

    pub async fn save_origin(self: &Arc<Self>, origin: LogOrigin) -> io::Result<()> {
        let file = Arc::clone(self);
        let save = move || {
            let mut current = file.origin.lock();
            if *current != origin {
                file.write_origin(origin)?;
                *current = origin;
            }
            Ok(())
        };
        tokio::task::spawn_blocking(save).await?
    }

    /// It must precede the first write of the log file, whose header requires this one. Blocks.
    pub fn ensure_file(&self) -> io::Result<()> {
        let mut origin = self.origin.lock();
        if !self.path.try_exists()? {
            *origin = LogOrigin::default();
            self.write_origin(*origin)?;
        }
        Ok(())
    }

    fn write_origin(&self, origin: LogOrigin) -> io::Result<()> {
        let payload = file_format::encode_value(&origin)?;
        file_format::replace_file(&self.path, self.identity, &[&payload]).map(drop)
    }
}
