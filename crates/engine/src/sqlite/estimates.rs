//! Passes the questions of SQLite's planner to an [`Estimator`], and describes tables for sampling. `patches/estimates.c` has the other side.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::{ptr, slice};

use rusqlite::ffi;
use tenure_sql::Value;
use tenure_transaction::{FieldFormat, TreeId};

use super::Handle;
use super::statement::convert_string;
use super::trees::find_collation;
use super::trees::stored::borrow_bytes;
use crate::statistics::{
    Bound, ColumnLayout, Estimator, Field, IndexLayout, MAX_VALUE_SIZE, Operand, Question, Subject,
    TableLayout, Target, hash_name,
};

const NO_ESTIMATE: i16 = -1;
const MAX_CALL_DEPTH: usize = 4;
const QUESTION_AVERAGE: c_int = 0;
const QUESTION_EQUAL: c_int = 1;
const QUESTION_RANGE: c_int = 2;
const QUESTION_LIMIT: c_int = 3;
const QUESTION_CLUSTERING: c_int = 4;
const OPERAND_VALUE: c_int = 1;
const OPERAND_PARAMETER: c_int = 2;
const OPERAND_CALL: c_int = 3;

#[repr(C)]
struct EstimateField {
    expression: *mut c_void,
    collation: *const c_char,
    affinity: c_char,
    is_descending: bool,
    is_inclusive: bool,
}

#[repr(C)]
struct EstimateRequest {
    table: *const c_char,
    index: *const c_char,
    column: *const c_char,
    root: u32,
    question: c_int,
    field_count: c_int,
    fields: [EstimateField; 4],
}

#[repr(C)]
#[derive(Default)]
struct OperandDescription {
    value: *mut ffi::sqlite3_value,
    function: *const c_char,
    parameter_index: c_int,
    argument_count: c_int,
    call: *mut c_void,
}

#[repr(C)]
#[derive(Default)]
struct RawTreeLayout {
    name: *const c_char,
    root: u32,
    field_count: c_int,
    collations: *const *const c_char,
    sort_orders: *const u8,
    leading_column: c_int,
}

#[repr(C)]
#[derive(Default)]
struct RawColumnLayout {
    name: *const c_char,
    collation: *const c_char,
    field_index: c_int,
}

unsafe extern "C" {
    fn tenure_describe_operand(
        connection: *mut ffi::sqlite3,
        expression: *mut c_void,
        affinity: c_char,
        output: &mut OperandDescription,
    ) -> c_int;
    fn tenure_get_argument(call: *mut c_void, index: c_int) -> *mut c_void;
    fn tenure_set_estimator(
        connection: *mut ffi::sqlite3,
        estimator: *const c_void,
    ) -> *const c_void;
    fn tenure_find_sampled_table(
        connection: *mut ffi::sqlite3,
        name: *const c_char,
        root: u32,
    ) -> *mut c_void;
    fn tenure_describe_sampled_tree(
        table: *mut c_void,
        index: c_int,
        output: &mut RawTreeLayout,
    ) -> bool;
    fn tenure_describe_sampled_column(
        table: *mut c_void,
        index: c_int,
        output: &mut RawColumnLayout,
    );
}

// SAFETY, for all of this file: the pointers from SQLite belong to its schema or to the statement that it is compiling,
// and nothing changes those before the function that has them returns.

/// `collation` is null for the default one.
unsafe fn convert_format(collation: *const c_char, is_descending: bool) -> FieldFormat {
    FieldFormat {
        collation: (unsafe { convert_string(collation) }.and_then(find_collation))
            .unwrap_or_default(),
        is_descending,
    }
}

/// Frees `value`.
unsafe fn take_value(value: *mut ffi::sqlite3_value) -> Option<Value<'static>> {
    unsafe {
        let copy_bytes = |data: *const u8| {
            let size = ffi::sqlite3_value_bytes(value) as usize;
            (size <= MAX_VALUE_SIZE && (size == 0 || !data.is_null()))
                .then(|| borrow_bytes(data, size).to_vec())
        };
        let result = match ffi::sqlite3_value_type(value) {
            ffi::SQLITE_INTEGER => Some(Value::Integer(ffi::sqlite3_value_int64(value))),
            ffi::SQLITE_FLOAT => Some(Value::Real(ffi::sqlite3_value_double(value))),
            ffi::SQLITE_TEXT => copy_bytes(ffi::sqlite3_value_text(value))
                .and_then(|it| Some(Value::Text(String::from_utf8(it).ok()?.into()))),
            ffi::SQLITE_BLOB => {
                copy_bytes(ffi::sqlite3_value_blob(value).cast()).map(|it| Value::Blob(it.into()))
            }
            _ => Some(Value::Null),
        };
        ffi::sqlite3_value_free(value);
        result
    }
}

/// A null `expression` is NULL.
unsafe fn convert_operand(
    connection: *mut ffi::sqlite3,
    expression: *mut c_void,
    affinity: c_char,
    depth: usize,
) -> Option<Operand> {
    if expression.is_null() {
        return Some(Operand::Value(Value::Null));
    }
    let mut description = OperandDescription::default();
    unsafe {
        match tenure_describe_operand(connection, expression, affinity, &mut description) {
            OPERAND_VALUE => take_value(description.value).map(Operand::Value),
            OPERAND_PARAMETER => Some(Operand::Parameter(
                description.parameter_index.try_into().ok()?,
            )),
            OPERAND_CALL if depth < MAX_CALL_DEPTH => {
                let convert_argument = |index| {
                    convert_operand(
                        connection,
                        tenure_get_argument(description.call, index),
                        0,
                        depth + 1,
                    )
                };
                let arguments = (0..description.argument_count).map(convert_argument);
                Operand::create_call(
                    convert_string(description.function)?,
                    arguments.collect::<Option<_>>()?,
                )
            }
            _ => None,
        }
    }
}

impl EstimateRequest {
    unsafe fn convert_question(&self, connection: *mut ffi::sqlite3) -> Option<Question> {
        let get_operand = |it: &EstimateField| unsafe {
            convert_operand(connection, it.expression, it.affinity, 0)
        };
        let get_format =
            |it: &EstimateField| unsafe { convert_format(it.collation, it.is_descending) };
        let get_bound = |field: &EstimateField| {
            get_operand(field).map(|operand| Bound {
                operand,
                is_inclusive: field.is_inclusive,
            })
        };
        let ([first, second, ..], field_count) = (&self.fields, self.field_count as usize);
        Some(match self.question {
            QUESTION_AVERAGE => Question::Average(field_count),
            QUESTION_EQUAL => {
                let get_field = |it| {
                    get_operand(it).map(|operand| Field {
                        operand,
                        format: get_format(it),
                    })
                };
                Question::Equal(
                    self.fields[..field_count]
                        .iter()
                        .map(get_field)
                        .collect::<Option<_>>()?,
                )
            }
            QUESTION_RANGE if second.expression.is_null() => {
                Question::Range(get_bound(first)?, None, get_format(first))
            }
            QUESTION_RANGE => Question::Range(
                get_bound(first)?,
                Some(get_bound(second)?),
                get_format(first),
            ),
            QUESTION_LIMIT => Question::Limit(get_operand(first)?),
            QUESTION_CLUSTERING => Question::Clustering,
            _ => match (get_operand(first)?, get_operand(second)?) {
                (Operand::Parameter(index), Operand::Value(value)) => {
                    Question::Assumption(index, value)
                }
                _ => return None,
            },
        })
    }

    unsafe fn convert_target(&self) -> Option<Target<'_>> {
        let hash = |name: *const c_char| {
            (!name.is_null()).then(|| hash_name(unsafe { CStr::from_ptr(name) }.to_bytes()))
        };
        let subject = (hash(self.index).map(Subject::Index))
            .or_else(|| hash(self.column).map(Subject::Column));
        Some(Target {
            table: unsafe { convert_string(self.table) }?,
            root: TreeId(self.root),
            subject: subject.unwrap_or(Subject::Table),
        })
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tenure_estimate(
    estimator: &Estimator<'_>,
    connection: *mut ffi::sqlite3,
    request: &EstimateRequest,
) -> i16 {
    let (question, target) = unsafe {
        (
            request.convert_question(connection),
            request.convert_target(),
        )
    };
    (question.and_then(|it| estimator.answer(target, it))).unwrap_or(NO_ESTIMATE)
}

impl Handle {
    /// Runs `compile`, during which the planner asks `estimator`.
    pub fn with_estimator<T>(&self, estimator: &Estimator<'_>, compile: impl FnOnce() -> T) -> T {
        struct Restoration<'a>(&'a Handle, *const c_void);
        impl Drop for Restoration<'_> {
            fn drop(&mut self) {
                unsafe { tenure_set_estimator(self.0.get_raw(), self.1) };
            }
        }

        let estimator = ptr::from_ref(estimator).cast();
        let _restoration = Restoration(self, unsafe {
            tenure_set_estimator(self.get_raw(), estimator)
        });
        compile()
    }

    /// Describes an ordinary table of the loaded schema of the main database.
    pub fn find_layout_by_name(&self, name: &str) -> Option<TableLayout> {
        let name = CString::new(name).ok()?;
        unsafe { describe_table(tenure_find_sampled_table(self.get_raw(), name.as_ptr(), 0)) }
    }

    /// Like [`Self::find_layout_by_name`], for the table that has `tree` as its own or as an index.
    pub fn find_layout_by_tree(&self, tree: TreeId) -> Option<TableLayout> {
        unsafe {
            describe_table(tenure_find_sampled_table(
                self.get_raw(),
                ptr::null(),
                tree.0,
            ))
        }
    }
}

unsafe fn describe_table(table: *mut c_void) -> Option<TableLayout> {
    let describe_tree = |index| {
        let mut tree = RawTreeLayout::default();
        (!table.is_null() && unsafe { tenure_describe_sampled_tree(table, index, &mut tree) })
            .then_some(tree)
    };
    let copy_name = |name| {
        unsafe { convert_string(name) }
            .unwrap_or_default()
            .to_owned()
    };
    let convert_index = |index: RawTreeLayout| unsafe {
        let collations = slice::from_raw_parts(index.collations, index.field_count as usize);
        let fields = collations
            .iter()
            .zip(slice::from_raw_parts(index.sort_orders, collations.len()));
        IndexLayout {
            name: copy_name(index.name),
            root: TreeId(index.root),
            formats: fields
                .map(|(collation, order)| convert_format(*collation, *order != 0))
                .collect(),
            leading_column: index.leading_column.try_into().ok(),
        }
    };
    let describe_column = |index| unsafe {
        let mut column = RawColumnLayout::default();
        tenure_describe_sampled_column(table, index, &mut column);
        ColumnLayout {
            name: copy_name(column.name),
            field_index: column.field_index.try_into().ok(),
            format: convert_format(column.collation, false),
        }
    };
    let tree = describe_tree(-1)?;
    Some(TableLayout {
        name: copy_name(tree.name),
        root: TreeId(tree.root),
        indexes: (0..).map_while(describe_tree).map(convert_index).collect(),
        columns: (0..tree.field_count).map(describe_column).collect(),
    })
}
