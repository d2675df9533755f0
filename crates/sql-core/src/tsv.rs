//! Reads the tab-separated files that are compiled into this crate.

use std::str::{FromStr, Split};

pub struct Fields(Split<'static, char>);

impl Fields {
    pub fn take_text(&mut self) -> &'static str {
        self.0.next().expect("the row has another field")
    }

    pub fn take_number<T: FromStr<Err: std::fmt::Debug>>(&mut self) -> T {
        self.take_text().parse().expect("the field is a number")
    }

    pub fn take_flag(&mut self) -> bool {
        self.take_text() == "t"
    }
}

pub fn parse_rows<T>(text: &'static str, parse_row: impl Fn(&mut Fields) -> T) -> Vec<T> {
    Vec::from_iter(
        text.lines()
            .map(|line| parse_row(&mut Fields(line.split('\t')))),
    )
}
