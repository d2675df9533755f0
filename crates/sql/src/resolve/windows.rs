//! Window definitions. A named window is copied into each call that uses it.

use sqlparser::ast::{self, WindowFrameBound, WindowFrameUnits};
use tenure_protocol::SqlState;
use tenure_sql_core::builtins::CastContext;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::coercion::check_comparable;
use super::names::fold_alias;
use super::scope::Clause;
use super::{Resolver, Result, fail, measure_expression, refuse};
use crate::parse::split_window_name;
use crate::tree::{Expression, Frame, SortKey, Window};

impl Resolver<'_> {
    pub(super) fn define_windows(
        &mut self,
        definitions: &[ast::NamedWindowDefinition],
    ) -> Result<()> {
        self.set_clause(Clause::Grouped("window definitions"));
        for ast::NamedWindowDefinition(name, definition) in definitions {
            let window = match definition {
                ast::NamedWindowExpr::NamedWindow(other) => self.find_window(other)?,
                ast::NamedWindowExpr::WindowSpec(source) => {
                    self.resolve_window_definition(source)?
                }
            };
            let name = fold_alias(name).text;
            if self.get_scope().windows.iter().any(|it| it.0 == name) {
                let message = format!("window \"{name}\" is already defined");
                return fail(SqlState::WINDOWING_ERROR, message);
            }
            self.get_scope().windows.push((name, window));
        }
        Ok(())
    }

    pub(super) fn resolve_window(&mut self, source: &ast::WindowType) -> Result<Window> {
        match source {
            ast::WindowType::NamedWindow(name) => self.find_window(name),
            ast::WindowType::WindowSpec(source) => self.resolve_window_definition(source),
        }
    }

    fn find_window(&mut self, name: &ast::Ident) -> Result<Window> {
        let name = fold_alias(name).text;
        let windows = &self.get_scope().windows;
        let Some(index) = windows.iter().position(|(other, _)| *other == name) else {
            return fail(
                SqlState::UNDEFINED_OBJECT,
                format!("window \"{name}\" does not exist"),
            );
        };
        let window = windows[index].1.clone();
        self.charge_work(index + window.iter_parts().map(measure_expression).sum::<usize>())?;
        Ok(window)
    }

    fn resolve_window_definition(&mut self, source: &ast::WindowSpec) -> Result<Window> {
        let (base, exclusion) = split_window_name(source.window_name.as_ref());
        let mut window = base
            .as_ref()
            .map_or(Ok(Window::default()), |name| self.find_window(name))?;
        if (base.is_some() && !source.partition_by.is_empty())
            || (!window.order.is_empty() && !source.order_by.is_empty())
            || window.frame.is_some()
        {
            return fail(
                SqlState::WINDOWING_ERROR,
                "cannot override a clause of the named window",
            );
        }
        for key in self.resolve_each(&source.partition_by)? {
            check_comparable(key.data_type)?;
            window.partition.push(self.apply_default_type(key)?);
        }
        window
            .order
            .append(&mut self.resolve_sort_keys(&source.order_by)?);
        if let Some(frame) = &source.window_frame {
            let end_bound = frame
                .end_bound
                .as_ref()
                .unwrap_or(&WindowFrameBound::CurrentRow);
            window.frame = Some(Frame {
                units: match frame.units {
                    WindowFrameUnits::Rows => "ROWS",
                    WindowFrameUnits::Range => "RANGE",
                    WindowFrameUnits::Groups => "GROUPS",
                },
                bounds: [
                    self.resolve_bound(&frame.start_bound, frame.units, &window.order)?,
                    self.resolve_bound(end_bound, frame.units, &window.order)?,
                ],
                exclusion: exclusion.map(str::to_owned),
            });
        }
        Ok(window)
    }

    fn resolve_bound(
        &mut self,
        bound: &WindowFrameBound,
        units: WindowFrameUnits,
        order: &[SortKey],
    ) -> Result<(Option<Expression>, &'static str)> {
        let (offset, keyword) = match bound {
            WindowFrameBound::CurrentRow => return Ok((None, "CURRENT ROW")),
            WindowFrameBound::Preceding(None) => return Ok((None, "UNBOUNDED PRECEDING")),
            WindowFrameBound::Following(None) => return Ok((None, "UNBOUNDED FOLLOWING")),
            WindowFrameBound::Preceding(Some(offset)) => (offset, "PRECEDING"),
            WindowFrameBound::Following(Some(offset)) => (offset, "FOLLOWING"),
        };
        let (target, context) = match (units, order.first().map(|term| term.key.data_type)) {
            (WindowFrameUnits::Rows | WindowFrameUnits::Groups, _) => {
                (Type::Int8, CastContext::Assignment)
            }
            (_, Some(key)) if key.is_integer() => (Type::Int8, CastContext::Implicit),
            (_, Some(key)) if key.is_float() || key == Type::Any => {
                (Type::Float8, CastContext::Implicit)
            }
            _ => {
                let feature = "RANGE with an offset on a key that is not an integer or a float";
                return refuse(feature, "Cast the key, or use ROWS or GROUPS.");
            }
        };
        let offset = self.resolve_expression(offset)?;
        let offset = self.cast_expression(offset, target, context)?;
        match offset.as_constant() {
            Some(Value::Null) => fail(
                SqlState::NULL_VALUE_NOT_ALLOWED,
                "frame offset must not be null",
            ),
            Some(Value::Integer(..0)) => fail(
                SqlState::INVALID_FRAME_OFFSET,
                "frame offset must not be negative",
            ),
            _ => Ok((Some(offset), keyword)),
        }
    }
}
