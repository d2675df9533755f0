//! The checksummed frames that make up the log and snapshot files.
//!
//! A frame is `[payload length: u32][payload CRC: u32][CRC of those 8 bytes: u32][payload]`, little
//! endian. The first frame of a file is its [`FileHeader`]. Each later frame is written only after
//! the previous one was synced, so a crash can tear only the last. Zeros may follow the frames.

use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::checksum_writer::ChecksumWriter;

/// Version 1 has the same frames. Its builds cannot decode a payload that has a version of its own.
const FORMAT_VERSION: u16 = 2;
/// Says that the directory had the file `origin` first. Earlier releases neither write nor read it.
const ORIGIN_FILE_FLAG: u8 = 1;
const PREFIX_LENGTH: usize = 12;

/// Ties a file to one member of one cluster, so that a changed member list is noticed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberIdentity {
    pub index: usize,
    pub count: usize,
}

#[derive(Serialize, Deserialize)]
struct FileHeader {
    version: u16,
    identity: MemberIdentity,
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{0}")]
    Corrupt(String),
    /// The file is intact but not meant for this process, so it must not be set aside.
    #[error("{0}")]
    Incompatible(String),
}

pub fn encode_value(value: &impl Serialize) -> io::Result<Vec<u8>> {
    postcard::to_vec(value).map_err(io::Error::other)
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

pub fn write_frame(file: &mut impl Write, payload: &[u8]) -> io::Result<()> {
    file.write_all(&encode_prefix(
        payload.len() as u64,
        crc32fast::hash(payload),
    )?)?;
    file.write_all(payload)
}

/// Like [`write_frame`], for a payload that `write_payload` produces in parts.
pub fn stream_frame(
    file: &mut File,
    write_payload: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    let prefix_offset = file.stream_position()?;
    file.write_all(&[0; PREFIX_LENGTH])?;
    let mut writer = ChecksumWriter::new(&mut *file);
    write_payload(&mut writer)?;
    let checksum = writer.get_checksum();
    let length = file.stream_position()? - prefix_offset - PREFIX_LENGTH as u64;
    file.write_all_at(&encode_prefix(length, checksum)?, prefix_offset)
}

fn encode_prefix(length: u64, checksum: u32) -> io::Result<[u8; PREFIX_LENGTH]> {
    let length = u32::try_from(length).map_err(io::Error::other)?;
    let mut prefix = [0; PREFIX_LENGTH];
    prefix[..4].copy_from_slice(&length.to_le_bytes());
    prefix[4..8].copy_from_slice(&checksum.to_le_bytes());
    let prefix_checksum = crc32fast::hash(&prefix[..8]);
    prefix[8..].copy_from_slice(&prefix_checksum.to_le_bytes());
    Ok(prefix)
}

/// Replaces the file at `path` atomically and durably, and returns it positioned at its end.
pub fn replace_file(path: &Path, identity: MemberIdentity, payloads: &[&[u8]]) -> io::Result<File> {
    replace_file_with(path, identity, |file| {
        payloads
            .iter()
            .try_for_each(|payload| write_frame(file, payload))
    })
}

/// Like [`replace_file`], but `write_frames` writes the frames after the header.
pub fn replace_file_with(
    path: &Path,
    identity: MemberIdentity,
    write_frames: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<File> {
    let header = encode_value(&(
        FileHeader {
            version: FORMAT_VERSION,
            identity,
        },
        ORIGIN_FILE_FLAG,
    ))?;
    tenure_node::replace_file(path, &path.with_extension("tmp"), |file| {
        write_frame(file, &header)?;
        write_frames(file)
    })
}

/// Returns whether the header of the file with `contents` ends with [`ORIGIN_FILE_FLAG`].
pub fn requires_origin_file(contents: &[u8]) -> bool {
    let header = parse_frame(contents).map(decode_value::<(FileHeader, u8)>);
    matches!(header, Some(Ok((_, ORIGIN_FILE_FLAG))))
}

/// Returns the contents of `path`, or `None` if it does not exist.
pub fn read_optional_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Checks the header and returns the payloads after it, without a torn last frame.
pub fn parse_file(contents: &[u8], identity: MemberIdentity) -> Result<Vec<&[u8]>, ReadError> {
    Ok(split_file(contents, identity)?.0)
}

/// Like [`parse_file`], but also returns the bytes after the last valid frame.
pub fn split_file(
    contents: &[u8],
    identity: MemberIdentity,
) -> Result<(Vec<&[u8]>, &[u8]), ReadError> {
    let mut payloads = Vec::new();
    let mut offset = 0;
    while let Some(payload) = parse_frame(&contents[offset..]) {
        payloads.push(payload);
        offset += PREFIX_LENGTH + payload.len();
    }
    let has_later_frame =
        (offset..contents.len()).any(|start| parse_frame(&contents[start..]).is_some());
    if payloads.is_empty() || has_later_frame {
        return Err(ReadError::Corrupt(format!(
            "checksum mismatch at offset {offset}"
        )));
    }
    check_header(payloads.remove(0), identity)?;
    Ok((payloads, &contents[offset..]))
}

fn parse_frame(bytes: &[u8]) -> Option<&[u8]> {
    let (prefix, rest) = bytes.split_first_chunk::<PREFIX_LENGTH>()?;
    let (fields, _) = prefix.as_chunks::<4>();
    let [length, checksum, prefix_checksum] =
        [0, 1, 2].map(|index| u32::from_le_bytes(fields[index]));
    if crc32fast::hash(&prefix[..8]) != prefix_checksum {
        return None;
    }
    rest.get(..length as usize)
        .filter(|payload| crc32fast::hash(payload) == checksum)
}

fn check_header(payload: &[u8], expected: MemberIdentity) -> Result<(), ReadError> {
    let version: u16 = decode_value(payload)?;
    if !(1..=FORMAT_VERSION).contains(&version) {
        return Err(ReadError::Incompatible(format!(
            "it has format version {version}, and this build reads versions 1 to {FORMAT_VERSION}"
        )));
    }
    let actual = decode_value::<FileHeader>(payload)?.identity;
    if actual != expected {
        return Err(ReadError::Incompatible(format!(
            "it belongs to controller {} of {}, but --controllers makes this controller {} of {}",
            actual.index + 1,
            actual.count,
            expected.index + 1,
            expected.count
        )));
    }
    Ok(())
}
