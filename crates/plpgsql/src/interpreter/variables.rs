//! Declarations and assignments.

use std::sync::Arc;

use tenure_protocol::SqlState;
use tenure_protocol::statement::TypeOid;
use tenure_sql::routines::{Datum, MemoryMeter, RowShape};
use tenure_sql::schema::Row;
use tenure_sql::{Type, Value};

use super::{Frame, Result, fail};
use crate::Host;
use crate::cache::VariableType;
use crate::program::{
    Accessor, Block, Declaration, DeclaredType, FOUND_SLOT, Statement, StatementKind, Target,
};

#[derive(Clone)]
pub(super) struct Slot {
    /// [`Type::RECORD`] accepts a row of any type.
    pub declared_type: Type,
    pub domain_oid: Option<TypeOid>,
    pub datum: Datum,
}

impl Slot {
    pub const UNDECLARED: Self = Self {
        declared_type: Type::RECORD,
        domain_oid: None,
        datum: Datum::Value(Type::RECORD, Value::Null),
    };

    pub fn from_value(data_type: Type, value: Value<'static>) -> Self {
        Self {
            declared_type: data_type,
            domain_oid: None,
            datum: Datum::Value(data_type, value),
        }
    }
}

impl<H: Host> Frame<'_, H> {
    pub(super) fn set_found(&mut self, is_found: bool) {
        self.slots[FOUND_SLOT] = Slot::from_value(Type::Bool, is_found.into());
    }

    pub(super) fn declare_slot(
        &mut self,
        slot: usize,
        declared_type: Type,
        datum: Datum,
    ) -> Result<()> {
        self.slots[slot].declared_type = declared_type;
        self.assign_slot(slot, datum)
    }

    pub(super) fn run_declaration(&mut self, declaration: &Declaration) -> Result<()> {
        self.location = (declaration.line_number, "variable initialization");
        let (data_type, domain_oid) = self.resolve_declared_type(declaration)?;
        self.slots[declaration.slot].domain_oid = domain_oid;
        let default = declaration
            .default
            .as_ref()
            .map(|it| self.evaluate_expression(it))
            .transpose()?;
        self.declare_slot(
            declaration.slot,
            data_type,
            default.unwrap_or(Datum::Value(data_type, Value::Null)),
        )
    }

    /// Fails if a variable of the outermost block has a type that does not exist.
    pub(super) fn check_declarations(&mut self, statements: &[Statement]) -> Result<()> {
        let [
            Statement {
                kind: StatementKind::Block(Block { declarations, .. }),
                ..
            },
        ] = statements
        else {
            return Ok(());
        };
        (declarations
            .iter()
            .filter(|it| matches!(it.data_type, DeclaredType::Name(_))))
        .try_for_each(|it| self.resolve_declared_type(it).map(drop))
    }

    fn resolve_declared_type(&mut self, declaration: &Declaration) -> Result<VariableType> {
        let (cached, version) = (
            &self.compiled.declared_types[declaration.slot],
            self.host.get_schema_version(),
        );
        match (&declaration.data_type, cached.get()) {
            (DeclaredType::OfVariable(Target { slot, path }), _) => match path.first() {
                Some(Accessor::Field(name)) => {
                    let variable_name = &self.compiled.program.variables[*slot].name;
                    Ok((
                        self.slots[*slot].datum.find_field(variable_name, name)?.1,
                        None,
                    ))
                }
                _ => Ok((
                    self.slots[*slot].declared_type,
                    self.slots[*slot].domain_oid,
                )),
            },
            (_, Some((cached_version, data_type))) if cached_version == version => Ok(data_type),
            (DeclaredType::Name(name), _) => {
                let data_type = self
                    .host
                    .read_schema(|schema| schema.resolve_variable_type(name))?;
                cached.set(Some((version, data_type)));
                Ok(data_type)
            }
        }
    }

    pub(super) fn assign_slot(&mut self, slot: usize, datum: Datum) -> Result<()> {
        let convert = || datum.convert_to(self.slots[slot].declared_type, self.environment);
        let datum = self.host.run_conversion(convert)?;
        if let Some(domain_oid) = self.slots[slot].domain_oid {
            self.host
                .run_conversion(|| datum.check_domain(domain_oid, self.environment))?;
        }
        let variable = &self.compiled.program.variables[slot];
        if variable.is_not_null && datum.is_null() {
            let message = format!(
                "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                variable.name
            );
            return fail(SqlState::NULL_VALUE_NOT_ALLOWED, message);
        }
        self.memory.replace_size(
            self.slots[slot].datum.get_size(),
            datum.get_size(),
            self.environment,
        )?;
        self.slots[slot].datum = datum;
        Ok(())
    }

    pub(super) fn assign_target(&mut self, target: &Target, mut datum: Datum) -> Result<()> {
        if !target.path.is_empty() {
            let name = &self.compiled.program.variables[target.slot].name;
            // A subscript can call a routine, which then holds such values of its own.
            let (container, mut memory) = (&self.slots[target.slot].datum, MemoryMeter::default());
            memory.add_size(container.get_size() + datum.get_size(), self.environment)?;
            datum = self.replace_part(name, container.clone(), &target.path, datum)?;
        }
        self.assign_slot(target.slot, datum)
    }

    /// Returns `container`, which is called `name`, with `part` at `path`.
    fn replace_part(
        &mut self,
        name: &str,
        container: Datum,
        path: &[Accessor],
        part: Datum,
    ) -> Result<Datum> {
        let environment = self.environment;
        match path {
            [] => Ok(part),
            [Accessor::Field(field_name), rest @ ..] => {
                let datum = container.replace_field(name, field_name, environment, |field| {
                    self.replace_part(field_name, field, rest, part)
                })?;
                self.host
                    .run_conversion(|| datum.check_field(field_name, environment))?;
                Ok(datum)
            }
            [Accessor::Subscript(subscript), rest @ ..] => {
                let subscript = self.evaluate_expression(subscript)?;
                container.replace_element(subscript, environment, |element| {
                    self.replace_part(name, element, rest, part)
                })
            }
        }
    }

    /// Assigns the whole row to a single composite variable, and otherwise one column to each target. A missing
    /// row or column is NULL.
    pub(super) fn assign_row(
        &mut self,
        targets: &[Target],
        shape: &Arc<RowShape>,
        row: Option<Row>,
    ) -> Result<()> {
        if let [Target { slot, path }] = targets
            && path.is_empty()
            && matches!(self.slots[*slot].declared_type, Type::Record(_))
        {
            let row = row.unwrap_or_else(|| vec![Value::Null; shape.fields.len()]);
            return self.assign_slot(*slot, Datum::Row(shape.clone(), Some(row)));
        }
        let mut columns = shape.fields.iter().zip(row.into_iter().flatten());
        targets.iter().try_for_each(|target| {
            let (data_type, value) = columns
                .next()
                .map_or((Type::Text, Value::Null), |(field, value)| {
                    (field.data_type, value)
                });
            self.assign_target(target, Datum::Value(data_type, value))
        })
    }
}
