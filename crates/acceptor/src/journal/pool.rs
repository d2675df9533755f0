//! Prepares segment files ahead of the writer, on a thread of its own.
//!
//! A spare is fully allocated, durable and already has its final name, so starting a segment costs
//! the commit path no file creation, rename or directory sync. The spares are also the reserve
//! that lets a full disk record the trims that free it.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use super::{Directory, IoContext, JournalError};

/// Below this many spares, new files are created.
const MIN_SPARE_COUNT: u64 = 2;
/// At this many spares, released segments are deleted instead of recycled.
const MAX_SPARE_COUNT: u64 = 8;
/// A new file is synced in pieces of this size, which bounds what a commit's sync queues behind.
const FILL_CHUNK_SIZE: usize = 512 << 10;
pub const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct SegmentFile {
    pub file: File,
    pub path: PathBuf,
}

enum Command {
    ReplaceSpare,
    ReleaseBefore(u64),
    Stop,
}

#[derive(Debug)]
pub struct Pool {
    commands: Sender<Command>,
    spares: Receiver<Result<SegmentFile, JournalError>>,
    is_disk_full: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Pool {
    /// `used` is the range of the segments that exist.
    pub fn start(
        directory: Arc<Directory>,
        segment_size: u32,
        used: Range<u64>,
    ) -> Result<Self, JournalError> {
        let (commands, command_receiver) = mpsc::channel();
        let (spare_sender, spares) = mpsc::channel();
        let is_disk_full = Arc::<AtomicBool>::default();
        let path = directory.get_segment_path(used.end);
        let mut preparer = Preparer {
            directory,
            segment_size,
            existing: used,
            spare_count: 0,
            spares: spare_sender,
            is_disk_full: is_disk_full.clone(),
        };
        let thread = thread::Builder::new()
            .name("journal-pool".into())
            .spawn(move || {
                if let Err(error) = preparer.serve_commands(&command_receiver) {
                    let _ = preparer.spares.send(Err(error));
                }
            })
            .add_context("start a thread to prepare", &path)?;
        Ok(Self {
            commands,
            spares,
            is_disk_full,
            thread: Some(thread),
        })
    }

    /// Returns a flag that is set while the spares cannot be replenished.
    pub fn get_full_flag(&self) -> Arc<AtomicBool> {
        self.is_disk_full.clone()
    }

    /// Returns the file of the next segment, waiting until it is ready.
    pub fn take_spare(&self) -> Result<SegmentFile, JournalError> {
        let spare = self.spares.recv().or(Err(JournalError::ThreadStopped))?;
        let _ = self.commands.send(Command::ReplaceSpare);
        spare
    }

    pub fn release_before(&self, sequence: u64) {
        let _ = self.commands.send(Command::ReleaseBefore(sequence));
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        let _ = self.commands.send(Command::Stop);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Preparer {
    directory: Arc<Directory>,
    segment_size: u32,
    /// The sequence numbers of all files, spares included.
    existing: Range<u64>,
    spare_count: u64,
    spares: Sender<Result<SegmentFile, JournalError>>,
    is_disk_full: Arc<AtomicBool>,
}

impl Preparer {
    fn serve_commands(&mut self, commands: &Receiver<Command>) -> Result<(), JournalError> {
        loop {
            let timeout = if self.spare_count >= MIN_SPARE_COUNT {
                if self.is_disk_full.swap(false, Ordering::Relaxed) {
                    tracing::info!("the disk has space again; appends are accepted");
                }
                Duration::MAX
            } else if self.is_disk_full.load(Ordering::Relaxed) {
                FULL_DISK_RETRY_INTERVAL
            } else {
                Duration::ZERO
            };
            match commands.recv_timeout(timeout) {
                Ok(Command::ReplaceSpare) => self.spare_count -= 1,
                Ok(Command::ReleaseBefore(sequence)) => {
                    self.directory.sync_range_file()?;
                    while self.existing.start < sequence {
                        self.release_oldest()?;
                    }
                }
                Err(RecvTimeoutError::Timeout) => self.create_spare()?,
                Ok(Command::Stop) | Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    }

    fn create_spare(&mut self) -> Result<(), JournalError> {
        let path = self.directory.get_segment_path(self.existing.end);
        match write_zeros(&path, self.segment_size as usize).add_context("create", &path) {
            Ok(()) => self.publish_spare(path),
            Err(error) if error.is_disk_full() => {
                if !self.is_disk_full.swap(true, Ordering::Relaxed) {
                    tracing::error!("{error}; appends are refused until the disk has space");
                }
                let _ = fs::remove_file(&path);
                Ok(())
            }
            Err(error) => Err(error),
        }
    }

    /// Syncs the directory after each file, so that a crash leaves no hole in the sequence.
    fn release_oldest(&mut self) -> Result<(), JournalError> {
        let sequence = self.existing.start;
        let path = self.directory.get_segment_path(sequence);
        self.existing.start += 1;
        let length = fs::metadata(&path).add_context("inspect", &path)?.len();
        if self.spare_count < MAX_SPARE_COUNT && length == u64::from(self.segment_size) {
            let target = self.directory.get_segment_path(self.existing.end);
            fs::rename(&path, &target).add_context("rename", &path)?;
            self.publish_spare(target)
        } else {
            self.directory.remove_segment(sequence)
        }
    }

    fn publish_spare(&mut self, path: PathBuf) -> Result<(), JournalError> {
        self.directory.sync()?;
        let file = open_for_writing(&path).add_context("open", &path)?;
        self.existing.end += 1;
        self.spare_count += 1;
        let _ = self.spares.send(Ok(SegmentFile { file, path }));
        Ok(())
    }
}

fn write_zeros(path: &Path, length: usize) -> io::Result<()> {
    let mut file = File::create(path)?;
    let zeros = vec![0; FILL_CHUNK_SIZE];
    for offset in (0..length).step_by(FILL_CHUNK_SIZE) {
        file.write_all(&zeros[..FILL_CHUNK_SIZE.min(length - offset)])?;
        file.sync_data()?;
    }
    Ok(())
}

/// Bypasses the page cache where the file system allows it.
fn open_for_writing(path: &Path) -> io::Result<File> {
    let file = OpenOptions::new().write(true).open(path)?;
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
        // A direct write would otherwise have to evict the cached page that it replaces.
        fadvise(&file, 0, None, Advice::DontNeed)?;
        if let Err(error) = fcntl_setfl(&file, OFlags::DIRECT) {
            tracing::debug!("{} does not support O_DIRECT: {error}", path.display());
        }
    }
    Ok(file)
}
