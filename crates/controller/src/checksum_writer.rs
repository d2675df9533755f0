//! A writer that computes the CRC-32 of all that passes through it.

use std::io::{self, Write};

pub struct ChecksumWriter<W> {
    writer: W,
    hasher: crc32fast::Hasher,
}

impl<W> ChecksumWriter<W> {
    pub fn new(writer: W) -> Self {
        let hasher = crc32fast::Hasher::new();
        Self { writer, hasher }
    }

    pub fn get_checksum(&self) -> u32 {
        self.hasher.clone().finalize()
    }
}

impl<W: Write> Write for ChecksumWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written_size = self.writer.write(bytes)?;
        self.hasher.update(&bytes[..written_size]);
        Ok(written_size)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}
