//! Loops, `EXIT` and `CONTINUE`.

use tenure_sql::routines::create_unsupported_error;

use super::{Enclosure, Parser, Result, fail};
use crate::program::{Loop, LoopKind, StatementKind, Target};

impl Parser<'_> {
    pub(super) fn parse_loop(&mut self, label: Option<String>) -> Result<Loop> {
        self.parse_enclosed(
            Enclosure {
                label,
                is_loop: true,
            },
            |parser, id| {
                let kind = if parser.accept("FOR") {
                    parser.parse_for_header()?
                } else if parser.accept("FOREACH") {
                    parser.parse_foreach_header()?
                } else {
                    parser
                        .take_clause("WHILE", &["LOOP"])?
                        .map_or(LoopKind::Unconditional, LoopKind::While)
                };
                parser.expect("LOOP")?;
                let statements = parser.parse_statements()?;
                parser.expect("END LOOP").map(|()| Loop {
                    id,
                    kind,
                    statements,
                })
            },
        )
    }

    /// A loop over a range or a cursor declares its variable, which only the text after `IN` shows.
    fn parse_for_header(&mut self) -> Result<LoopKind> {
        let start = self.position;
        if let Ok(name) = self.take_name()
            && self.accept("IN")
        {
            let source_start = self.position;
            if let Ok(slot) = self.take_cursor() {
                let opening = self.parse_bound_opening(slot)?;
                return Ok(LoopKind::Cursor(
                    Target {
                        slot: self.declare_variable(&name)?,
                        path: Vec::new(),
                    },
                    opening,
                ));
            }
            self.position = source_start;
            self.take_text_until(&["..", "LOOP"])?;
            if self.is_at("..") {
                self.position = source_start;
                return self.parse_range(&name);
            }
        }
        self.position = start;
        let targets = self.take_list(Self::take_target)?;
        self.expect("IN")?;
        Ok(LoopKind::Rows(targets, self.take_query("LOOP")?))
    }

    fn parse_range(&mut self, name: &str) -> Result<LoopKind> {
        let is_reverse = self.accept("REVERSE");
        let first = self.take_expression(&[".."])?;
        self.expect("..")?;
        let bounds = Box::new([first, self.take_expression(&["BY", "LOOP"])?]);
        let step = self.take_clause("BY", &["LOOP"])?;
        Ok(LoopKind::Range {
            slot: self.declare_variable(name)?,
            bounds,
            step,
            is_reverse,
        })
    }

    fn parse_foreach_header(&mut self) -> Result<LoopKind> {
        let targets = self.take_list(Self::take_target)?;
        if !self.accept("SLICE 0") && self.is_at("SLICE") {
            return Err(create_unsupported_error(
                "FOREACH with SLICE",
                "Loop over the subscripts.",
            ));
        }
        self.expect("IN ARRAY")?;
        Ok(LoopKind::Elements(
            targets,
            self.take_expression(&["LOOP"])?,
        ))
    }

    pub(super) fn parse_jump(&mut self, is_exit: bool) -> Result<StatementKind> {
        let label = (!self.is_at("WHEN") && !self.is_at(";"))
            .then(|| self.take_name())
            .transpose()?;
        let is_target = |it: &Enclosure| {
            if label.is_some() {
                it.label == label
            } else {
                it.is_loop
            }
        };
        let target = match (self.enclosures.iter().rposition(is_target), label) {
            (Some(target), Some(label)) if !is_exit && !self.enclosures[target].is_loop => {
                return fail(format!(
                    "block label \"{label}\" cannot be used in CONTINUE"
                ));
            }
            (Some(target), _) => target,
            (None, Some(label)) => {
                return fail(format!(
                    "there is no label \"{label}\" attached to any block or loop enclosing this statement"
                ));
            }
            (None, None) if is_exit => {
                return fail("EXIT cannot be used outside a loop, unless it has a label");
            }
            (None, None) => return fail("CONTINUE cannot be used outside a loop"),
        };
        Ok(StatementKind::Jump {
            target,
            is_exit,
            condition: self.take_clause("WHEN", &[";"])?,
        })
    }
}
