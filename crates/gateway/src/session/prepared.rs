//! A session's prepared statements. The gateway keeps their text and types, and no writer keeps
//! anything for them, which is what lets them outlive a writer.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tenure_protocol::statement::{Column, Description, Execution, TimeZoneId, TypeOid};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::{EngineStatement, Statement, checksum_modifiers, classify_statement};

use crate::limits::{DatabaseLimits, MemoryCharge};
use crate::wire::{Interrupt, Outcome};

const MAX_STATEMENT_COUNT: usize = 10_000;
/// The limit for the text and declared types of all named statements together.
const MAX_TOTAL_SIZE: usize = 64 << 20;
const TYPICAL_DESCRIPTION_SIZE: usize = 1024;

/// What the value of a date or time literal depends on. PostgreSQL fixes that value when it
/// prepares the statement.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct LiteralContext {
    /// Every writer accepts a [`checksum_modifiers`] that includes expressions.
    #[serde(skip)]
    pub can_check_expressions: bool,
    pub time_zone: TimeZoneId,
    pub transaction_number: u32,
    /// The start of the transaction, if the writer has reported it.
    pub transaction_time_us: Option<u64>,
}

pub(super) struct Prepared {
    pub sql: Bytes,
    /// `None` for a statement that the session runs itself.
    pub engine_statement: Option<EngineStatement>,
    pub declared_types: Vec<TypeOid>,
    context: LiteralContext,
    prepare_time_s: u32,
    /// Fixed once the client may have seen it. The writer refuses a result of any other shape.
    pub description: OnceCell<Description>,
    /// The client has sent `Describe` for this statement.
    pub are_parameters_described: Cell<bool>,
    description_charge: OnceCell<MemoryCharge>,
    name_checksum: OnceCell<u32>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PreparedImage {
    sql: String,
    /// `None` for a statement that the session runs itself.
    can_write: Option<bool>,
    declared_types: Vec<TypeOid>,
    context: LiteralContext,
    prepare_time_s: u32,
    description: Option<Description>,
    are_parameters_described: bool,
}

impl PreparedImage {
    pub fn restore(self, limits: &Arc<DatabaseLimits>) -> Result<Rc<Prepared>, SqlError> {
        let classify = |can_write| match classify_statement(&self.sql)? {
            Statement::Engine(statement) => Ok(EngineStatement {
                can_write,
                ..statement
            }),
            _ => Err(SqlError::new(
                SqlState::INTERNAL_ERROR,
                "this build runs a prepared statement in the session, not in the engine",
            )),
        };
        let statement = Prepared {
            engine_statement: self.can_write.map(classify).transpose()?,
            sql: self.sql.into(),
            declared_types: self.declared_types,
            context: self.context,
            prepare_time_s: self.prepare_time_s,
            description: OnceCell::new(),
            are_parameters_described: Cell::new(self.are_parameters_described),
            description_charge: OnceCell::new(),
            name_checksum: OnceCell::new(),
        };
        if let Some(description) = self.description {
            statement.store_description(description, limits)?;
        }
        Ok(Rc::new(statement))
    }
}

impl Prepared {
    /// Copies `sql`, so that the statement does not keep a whole input buffer alive.
    pub fn new(
        sql: &str,
        engine_statement: Option<EngineStatement>,
        declared_types: Vec<TypeOid>,
        context: LiteralContext,
    ) -> Rc<Self> {
        let time_us = context
            .transaction_time_us
            .unwrap_or_else(tenure_node::get_unix_time_us);
        Rc::new(Self {
            sql: Bytes::copy_from_slice(sql.as_bytes()),
            engine_statement,
            declared_types,
            context,
            prepare_time_s: (time_us / 1_000_000) as u32,
            description: OnceCell::new(),
            are_parameters_described: Cell::new(false),
            description_charge: OnceCell::new(),
            name_checksum: OnceCell::new(),
        })
    }

    pub fn create_image(&self) -> PreparedImage {
        PreparedImage {
            sql: String::from_utf8_lossy(&self.sql).into_owned(),
            can_write: self.engine_statement.map(|it| it.can_write),
            declared_types: self.declared_types.clone(),
            context: self.context,
            prepare_time_s: self.prepare_time_s,
            description: self.description.get().cloned(),
            are_parameters_described: self.are_parameters_described.get(),
        }
    }

    /// Adds what lets the writer refuse an `execution` whose column names or literals have changed.
    pub fn guard_execution(&self, execution: Execution, context: LiteralContext) -> Execution {
        let is_later_transaction = self.context.transaction_number != context.transaction_number;
        Execution {
            result_name_checksum: self.get_name_checksum(),
            has_time_zone_changed: self.context.time_zone != context.time_zone,
            prepare_time_s: is_later_transaction.then_some(self.prepare_time_s),
            ..execution
        }
    }

    /// Keeps an earlier description. Even a short statement can have a large one.
    pub fn set_description(
        &self,
        description: Description,
        limits: &Arc<DatabaseLimits>,
    ) -> Outcome {
        self.store_description(description, limits)
            .map_err(Interrupt::Fatal)
    }

    /// Like [`Self::set_description`], but changes nothing if memory has no room for it.
    pub fn adopt_description(&self, description: Description, limits: &Arc<DatabaseLimits>) {
        if self
            .charge_description(measure_description(&description), limits)
            .is_ok()
        {
            self.description.get_or_init(|| description);
        }
    }

    fn store_description(
        &self,
        description: Description,
        limits: &Arc<DatabaseLimits>,
    ) -> Result<(), SqlError> {
        self.description.get_or_init(|| description);
        self.charge_description(self.get_description_size(), limits)
    }

    fn charge_description(
        &self,
        size: usize,
        limits: &Arc<DatabaseLimits>,
    ) -> Result<(), SqlError> {
        if size > TYPICAL_DESCRIPTION_SIZE && self.description_charge.get().is_none() {
            let mut charge = limits.create_charge();
            charge.resize(size)?;
            self.description_charge.get_or_init(|| charge);
        }
        Ok(())
    }

    /// Returns the types to tell the client, with `text` for a parameter that has none.
    pub fn get_parameter_types(&self) -> Vec<TypeOid> {
        let describe = |type_oid: &TypeOid| match *type_oid {
            TypeOid::UNSPECIFIED => tenure_sql_core::oid::TEXT,
            known => known,
        };
        self.get_inferred_types().iter().map(describe).collect()
    }

    /// A parameter without a type becomes text only if the client was told so. Otherwise a statement
    /// would change its meaning when a driver starts to prepare it.
    pub fn get_execution_types(&self) -> Vec<TypeOid> {
        match self.are_parameters_described.get() && self.description.get().is_some() {
            true => self.get_parameter_types(),
            false => self.get_inferred_types().to_vec(),
        }
    }

    fn get_inferred_types(&self) -> &[TypeOid] {
        (self.description.get()).map_or(&self.declared_types, |it| &it.parameter_types)
    }

    pub fn get_columns(&self) -> &[Column] {
        self.description.get().map_or(&[], |it| &it.columns)
    }

    pub fn get_result_types(&self) -> Option<Vec<TypeOid>> {
        let columns = &self.description.get()?.columns;
        Some(columns.iter().map(|column| column.type_oid).collect())
    }

    fn get_name_checksum(&self) -> Option<u32> {
        let columns = &self.description.get()?.columns;
        Some(*self.name_checksum.get_or_init(|| {
            // An execution can declare such a parameter as text, unlike the description.
            let has_untyped_parameter = self.get_inferred_types().contains(&TypeOid::UNSPECIFIED);
            checksum_modifiers(
                columns,
                self.context.can_check_expressions && !has_untyped_parameter,
            )
        }))
    }

    /// Returns the size of the description, or a typical one if it is not known yet.
    pub fn get_description_size(&self) -> usize {
        self.description
            .get()
            .map_or(TYPICAL_DESCRIPTION_SIZE, measure_description)
    }

    pub fn get_size(&self) -> usize {
        self.sql.len() + size_of_val(&self.declared_types[..])
    }
}

fn measure_description(description: &Description) -> usize {
    let measure_column = |column: &Column| size_of::<Column>() + column.name.len();
    description.columns.iter().map(measure_column).sum()
}

pub(super) struct PreparedStatements {
    unnamed: Option<Rc<Prepared>>,
    named: FxHashMap<SmolStr, Rc<Prepared>>,
    named_size: usize,
    /// For the named statements and the unnamed one.
    charge: MemoryCharge,
}

impl PreparedStatements {
    pub fn new(charge: MemoryCharge) -> Self {
        Self {
            unnamed: None,
            named: FxHashMap::default(),
            named_size: 0,
            charge,
        }
    }

    fn get_total_size(&self) -> usize {
        self.named_size + self.unnamed.as_deref().map_or(0, Prepared::get_size)
    }

    /// Charges for statements that [`Self::replace`] has added.
    pub fn update_charge(&mut self) -> Result<(), SqlError> {
        self.charge.resize_beyond_allowance(self.get_total_size())
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &Rc<Prepared>)> {
        let named = self.named.iter().map(|(name, it)| (name.as_str(), it));
        named.chain(self.unnamed.iter().map(|it| ("", it)))
    }

    /// An empty statement, which is pgJDBC's ping, does not count.
    pub fn has_named(&self) -> bool {
        self.named_size > 0
    }

    pub fn is_unnamed(&self, statement: &Rc<Prepared>) -> bool {
        (self.unnamed.as_ref()).is_some_and(|unnamed| Rc::ptr_eq(unnamed, statement))
    }

    pub fn get(&self, name: &str) -> Outcome<Rc<Prepared>> {
        let statement = match name {
            "" => self.unnamed.as_ref(),
            _ => self.named.get(name),
        };
        statement.cloned().ok_or_else(|| {
            let message = format!("prepared statement \"{name}\" does not exist");
            let mut error = SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, message);
            // postgres.js prepares the statement again when it sees this routine.
            error.routine = Some("FetchPreparedStatement".to_owned());
            error.into()
        })
    }

    /// Adds a statement, and returns the unnamed one that it replaces.
    pub fn insert(
        &mut self,
        name: SmolStr,
        statement: Rc<Prepared>,
    ) -> Outcome<Option<Rc<Prepared>>> {
        if self.named.contains_key(&name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(Interrupt::create_error(
                SqlState::DUPLICATE_PREPARED_STATEMENT,
                message,
            ));
        }
        let is_full = self.named.len() >= MAX_STATEMENT_COUNT
            || self.named_size + statement.get_size() > MAX_TOTAL_SIZE;
        if is_full && !name.is_empty() {
            let message = format!(
                "a session can have at most {MAX_STATEMENT_COUNT} prepared statements \
                 of {MAX_TOTAL_SIZE} bytes in total"
            );
            return Err(Interrupt::create_error(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                message,
            ));
        }
        let total_size = self.get_total_size() + statement.get_size();
        self.charge.resize_beyond_allowance(total_size)?;
        Ok(self.replace(name, Some(statement)))
    }

    /// Sets or removes the statement `name`, and returns the previous one.
    pub fn replace(
        &mut self,
        name: SmolStr,
        statement: Option<Rc<Prepared>>,
    ) -> Option<Rc<Prepared>> {
        let previous = match name.is_empty() {
            true => std::mem::replace(&mut self.unnamed, statement),
            false => self.replace_named(name, statement),
        };
        self.charge.shrink_to(self.get_total_size());
        previous
    }

    fn replace_named(
        &mut self,
        name: SmolStr,
        statement: Option<Rc<Prepared>>,
    ) -> Option<Rc<Prepared>> {
        self.named_size += statement.as_deref().map_or(0, Prepared::get_size);
        let previous = match statement {
            Some(statement) => self.named.insert(name, statement),
            None => self.named.remove(&name),
        };
        self.named_size -= previous.as_deref().map_or(0, Prepared::get_size);
        previous
    }

    pub fn clear_named(&mut self) {
        self.named = FxHashMap::default();
        self.named_size = 0;
        self.charge.shrink_to(self.get_total_size());
    }
}
