//! Stored routines and the triggers that execute them, as the translator, `tenure-plpgsql` and the engine share them.
//!
//! A call is translated to one of the SQL functions in [`tenure_sql_core::routines::calls`], which passes it to the engine's [`RoutineRunner`].
//! That runs the body's statements *nested* in the calling one, on the same connection.

pub(crate) mod bindings;
mod body_analysis;
mod datum;
pub(crate) mod definition;
mod fetches;
pub(crate) mod lookup;
pub(crate) mod nested;
pub(crate) mod search_trigger;
pub(crate) mod steps;
mod tokens;
pub(crate) mod trigger;

pub use tenure_sql_core::errors::{create_syntax_error, create_unsupported_error};
pub use tenure_sql_core::routines::calls::{
    Callee, RoutineRunner, TriggerCall, TriggerOperation, TriggerOutcome, is_routine_function,
};
pub use tenure_sql_core::routines::may_call_stored_routine;
pub use tenure_sql_core::routines::row_set::{
    MemoryMeter, MemoryReservation, RowSet, measure_retained_size,
};

pub use self::bindings::BindingCheck;
pub use self::datum::{Datum, RowShape};
pub use self::definition::{
    Language, Parameter, ParameterMode, RoutineDefinition, RoutineResult, StoredRoutine,
};
pub use self::fetches::{CallTiming, FetchedCalls, InputPosition};
pub(crate) use self::nested::TableQueryScope;
pub use self::nested::{
    ConflictPolicy, NestedStatement, VariableUse, Variables, check_nested_syntax, translate_nested,
};
pub use self::steps::{EARLIER_CHANGE_FUNCTION, EarlierChange, NestedUse, Step};
pub use self::tokens::{BodyToken, TokenKind, tokenize_body};
pub use self::trigger::{FunctionTrigger, LoadedTrigger, TriggerTiming};
