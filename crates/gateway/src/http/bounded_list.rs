//! Reads a list whose items can take many times the memory of their JSON.

use std::fmt;

use serde::de::{Deserialize, Deserializer, IgnoredAny, SeqAccess, Visitor};

pub(super) struct BoundedList<T, const MAX_LENGTH: usize> {
    /// At most the first `MAX_LENGTH`.
    pub items: Vec<T>,
    /// Also counts the others.
    pub length: usize,
}

impl<'de, T: Deserialize<'de>, const MAX_LENGTH: usize> Deserialize<'de>
    for BoundedList<T, MAX_LENGTH>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self {
            items: Vec::new(),
            length: 0,
        })
    }
}

impl<'de, T: Deserialize<'de>, const MAX_LENGTH: usize> Visitor<'de>
    for BoundedList<T, MAX_LENGTH>
{
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut sequence: A) -> Result<Self, A::Error> {
        while self.length < MAX_LENGTH {
            let Some(item) = sequence.next_element()? else {
                return Ok(self);
            };
            self.items.push(item);
            self.length += 1;
        }
        while sequence.next_element::<IgnoredAny>()?.is_some() {
            self.length += 1;
        }
        Ok(self)
    }
}
