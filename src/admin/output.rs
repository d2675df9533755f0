//! Prints a response as JSON, or as aligned text for people.

use std::io::{self, Write};
use std::time::Duration;

use serde_json::Value;

/// A column's heading, and the JSON pointer of its value in each row.
pub type Column = (&'static str, &'static str);

#[derive(Clone, Copy, Debug)]
pub struct Output {
    is_json: bool,
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json }
    }

    /// Prints `response` under `--json`, and otherwise `text`.
    /// Prints a result that precedes or follows the response, which alone goes to stdout under `--json`.
    pub fn print_event(self, text: &str) {
        match self.is_json {
            true => self.print_progress(text),
            false => drop(writeln!(io::stdout(), "{text}")),
        }
    }

    pub fn print_result(self, response: &Value, text: &str) -> anyhow::Result<()> {
        if self.is_json {
            writeln!(io::stdout(), "{response:#}")?;
        } else {
            writeln!(io::stdout(), "{text}")?;
        }
        Ok(())
    }

    pub fn print_progress(self, text: &str) {
        let _ = writeln!(io::stderr(), "{text}");
    }
}

pub fn format_table(rows: &[Value], columns: &[Column]) -> String {
    let headings = columns.iter().map(|(heading, _)| heading.to_string());
    let mut lines = vec![headings.collect()];
    lines.extend(rows.iter().map(|row| {
        let format_cell = |(_, pointer): &Column| format_value(row.pointer(pointer));
        columns.iter().map(format_cell).collect()
    }));
    align_columns(&lines)
}

/// Formats one object with a line for each field.
pub fn format_fields(object: &Value, fields: &[Column]) -> String {
    let format_line =
        |(label, pointer): &Column| vec![label.to_string(), format_value(object.pointer(pointer))];
    align_columns(&fields.iter().map(format_line).collect::<Vec<_>>())
}

/// Adds to `object` a readable field for each of `names`, from the field `{name}_ms`.
pub fn add_formatted_durations(object: &mut Value, names: &[&str]) {
    for &name in names {
        if let Some(milliseconds) = object[format!("{name}_ms")].as_u64() {
            let duration = humantime::format_duration(Duration::from_millis(milliseconds));
            object[name] = duration.to_string().into();
        }
    }
}

/// Replaces control characters, because clients choose some values, such as application names.
pub fn format_value(value: Option<&Value>) -> String {
    let text = match value {
        None | Some(Value::Null) => String::new(),
        Some(Value::String(text)) => text.replace(char::is_control, "?"),
        Some(Value::Array(items)) => {
            let items: Vec<_> = items.iter().map(Some).map(format_value).collect();
            items.join(", ")
        }
        Some(value) => value.to_string(),
    };
    if text.is_empty() { "-".into() } else { text }
}

fn align_columns(lines: &[Vec<String>]) -> String {
    let get_width = |index: usize| lines.iter().map(|line| line[index].chars().count()).max();
    let column_count = lines.first().map_or(0, Vec::len);
    let widths: Vec<_> = (0..column_count).filter_map(get_width).collect();
    let format_line = |line: &Vec<String>| {
        let cells = line.iter().zip(&widths);
        let text: String = cells
            .map(|(cell, width)| format!("{cell:width$}  "))
            .collect();
        text.trim_end().to_owned()
    };
    lines.iter().map(format_line).collect::<Vec<_>>().join("\n")
}
