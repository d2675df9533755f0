//! A sequence's options, and the counter in which the engine keeps its value.
//!
//! The sequence of a serial primary key generates rowids, and its counter has the table's name. Any other has a [`Counter`].

use serde::{Deserialize, Serialize};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_argument_error;
use tenure_sql_core::sequence_calls::SequenceTarget;
use tenure_sql_core::types::Type;

use super::{ColumnDefinition, Identity, Parser, TableDefinition};
use crate::schema::split_stored_name;

/// The distance from a counter's origin to its sequence's first value, and so the largest increment that always works.
const ORIGIN_DISTANCE: i64 = 1 << 32;
/// A counter can number values this far before the start. The rest of its 63 bits remains for those after it.
const MAX_START_DISTANCE: i64 = 1 << 60;

/// `None` stands for an option's default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    /// Without the schema, which is the table's. Empty until the default name is chosen.
    pub name: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub start: Option<i64>,
    /// By default that of the column.
    #[serde(rename = "type", skip_serializing_if = "Option::is_none")]
    pub data_type: Option<Type>,
    #[serde(skip_serializing_if = "Option::is_none")]
    increment: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    min_value: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max_value: Option<i64>,
    /// Only the catalog shows it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cache_size: Option<i64>,
    /// Only the catalog shows it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unlogged: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    cycles: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counter: Option<Counter>,
}

/// Its fields are those of a [`SequenceTarget`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counter {
    pub name: String,
    pub is_temp: bool,
    pub origin: i64,
}

#[derive(Clone, Copy)]
enum SequenceOption {
    Type(Type),
    Increment(i64),
    MinValue(Option<i64>),
    MaxValue(Option<i64>),
    Start(i64),
    CacheSize(i64),
    Cycle(bool),
}

#[derive(Default)]
pub struct SequenceOptions {
    name: String,
    options: Vec<SequenceOption>,
    /// `RESTART`, with its value if it has one.
    restart: Option<Option<i64>>,
}

impl SequenceOptions {
    pub fn for_type(data_type: Type) -> Self {
        Self {
            options: vec![SequenceOption::Type(data_type)],
            ..Self::default()
        }
    }
}

impl Sequence {
    /// Returns a new sequence without a name.
    pub fn copy_options(&self) -> Self {
        Self {
            name: String::new(),
            counter: None,
            ..self.clone()
        }
    }

    pub fn get_start(&self) -> i64 {
        self.start.unwrap_or(1)
    }

    /// After a type change of an earlier release, the owning column may have no integer type.
    pub fn get_type(&self, column_type: Type) -> Type {
        (self.data_type).unwrap_or(if column_type.is_integer() {
            column_type
        } else {
            Type::Int8
        })
    }

    /// Returns whether it counts as rowids do.
    pub fn is_plain(&self) -> bool {
        let has_type_maximum = self
            .max_value
            .is_none_or(|value| [i16::MAX.into(), i32::MAX.into(), i64::MAX].contains(&value));
        self.increment.is_none()
            && self.min_value.unwrap_or(1) == 1
            && has_type_maximum
            && !self.cycles
            && self.counter.as_ref().is_none_or(|it| it.origin == 0)
    }

    /// Without a counter, the result lacks the table. `column_type` is that of the column that owns the sequence.
    pub fn create_target(&self, column_type: Type) -> SequenceTarget {
        let (increment, type_maximum) = (
            self.increment.unwrap_or(1),
            get_maximum(self.get_type(column_type)),
        );
        let counter = self.counter.as_ref();
        SequenceTarget {
            name: self.name.clone(),
            is_temp: counter.is_some_and(|it| it.is_temp),
            table: counter.map(|it| it.name.clone()).unwrap_or_default(),
            min_value: self
                .min_value
                .unwrap_or(if increment > 0 { 1 } else { -type_maximum - 1 }),
            max_value: self
                .max_value
                .unwrap_or(if increment > 0 { type_maximum } else { -1 }),
            increment,
            cycles: self.cycles,
            origin: counter.map_or(0, |it| it.origin),
            largest_id: None,
        }
    }

    /// Returns the origin for a counter whose next value is `next_value`.
    pub fn choose_origin(&self, column_type: Type, next_value: i64) -> i64 {
        let target = self.create_target(column_type);
        match target.increment {
            _ if (Self {
                counter: None,
                ..self.clone()
            })
            .is_plain() =>
            {
                0
            }
            1.. => target
                .min_value
                .max(next_value.saturating_sub(MAX_START_DISTANCE))
                .saturating_sub(ORIGIN_DISTANCE),
            _ => target
                .max_value
                .min(next_value.saturating_add(MAX_START_DISTANCE))
                .saturating_add(ORIGIN_DISTANCE),
        }
    }

    /// Like [`Self::apply_options`], for an existing sequence.
    pub fn change_options(
        &mut self,
        options: &SequenceOptions,
        column_type: Type,
    ) -> Result<Option<i64>, SqlError> {
        let old = self.create_target(column_type);
        let increment = options
            .options
            .iter()
            .rev()
            .find_map(|option| match *option {
                SequenceOption::Increment(value) => Some(value),
                _ => None,
            });
        // The default limits depend on the direction, but an existing sequence keeps its own.
        if increment.is_some_and(|it| it.signum() != old.increment.signum()) {
            (self.min_value, self.max_value) = (Some(old.min_value), Some(old.max_value));
        }
        let next_value = self.apply_options(options, column_type, false)?;
        let has_new_increment = increment.is_some_and(|it| it != old.increment);
        if let (Some(origin), Some(counter)) = (
            (next_value.or(has_new_increment.then_some(self.get_start())))
                .map(|it| self.choose_origin(column_type, it)),
            &mut self.counter,
        ) {
            counter.origin = origin;
        }
        Ok(next_value)
    }

    /// Returns the value at which the sequence restarts, if it does.
    pub fn apply_options(
        &mut self,
        options: &SequenceOptions,
        column_type: Type,
        is_new: bool,
    ) -> Result<Option<i64>, SqlError> {
        let (old_min_value, old_max_value) = (self.min_value, self.max_value);
        for option in &options.options {
            match *option {
                SequenceOption::Type(data_type) => {
                    let old_type = self.data_type.replace(data_type).unwrap_or(column_type);
                    // A limit that was the old type's follows the type.
                    let [old_maximum, maximum] = [old_type, data_type].map(get_maximum);
                    if !is_new
                        && self.max_value == Some(old_maximum)
                        && self.max_value == old_max_value
                    {
                        self.max_value = Some(maximum);
                    }
                    if !is_new
                        && self.min_value == Some(-old_maximum - 1)
                        && self.min_value == old_min_value
                    {
                        self.min_value = Some(-maximum - 1);
                    }
                }
                SequenceOption::Increment(value) => {
                    self.increment = Some(value).filter(|it| *it != 1)
                }
                SequenceOption::MinValue(value) => self.min_value = value,
                SequenceOption::MaxValue(value) => self.max_value = value,
                SequenceOption::Start(value) => self.start = Some(value),
                SequenceOption::CacheSize(size) => {
                    self.cache_size = Some(size).filter(|it| *it != 1)
                }
                SequenceOption::Cycle(cycles) => self.cycles = cycles,
            }
        }
        let (
            SequenceTarget {
                min_value,
                max_value,
                increment,
                ..
            },
            data_type,
        ) = (self.create_target(column_type), self.get_type(column_type));
        if is_new && self.start.is_none() {
            self.start =
                Some(if increment > 0 { min_value } else { max_value }).filter(|it| *it != 1);
        }
        let next_value = options
            .restart
            .map(|value| value.unwrap_or(self.get_start()));
        let problem = if !data_type.is_integer() {
            format!("type must be smallint, integer or bigint, not {data_type}")
        } else if increment == 0
            || increment == i64::MIN
            || self.cache_size.is_some_and(|size| size < 1)
        {
            "INCREMENT must not be zero, and its CACHE must be positive".to_owned()
        } else if min_value >= max_value
            || max_value > get_maximum(data_type)
            || min_value < -get_maximum(data_type) - 1
        {
            format!(
                "MINVALUE ({min_value}) must be less than its MAXVALUE ({max_value}), and both must fit type {data_type}"
            )
        } else if let Some(value) = next_value
            .into_iter()
            .chain([self.get_start()])
            .find(|it| !(min_value..=max_value).contains(it))
        {
            format!("START or RESTART value ({value}) must be between {min_value} and {max_value}")
        } else {
            return Ok(next_value);
        };
        Err(create_argument_error(format!("a sequence's {problem}")))
    }
}

pub(super) fn get_maximum(data_type: Type) -> i64 {
    match data_type {
        Type::Int2 => i16::MAX.into(),
        Type::Int4 => i32::MAX.into(),
        _ => i64::MAX,
    }
}

impl ColumnDefinition {
    /// Returns the sequence that the column owns, if that has a counter.
    pub fn find_counter_target(&self) -> Option<SequenceTarget> {
        self.sequence
            .as_ref()
            .filter(|it| it.counter.is_some())
            .map(|it| it.create_target(self.data_type))
    }

    /// Returns the default of a serial or identity column that is not the rowid, in SQLite's dialect.
    pub fn render_sequence_default(&self) -> Option<String> {
        self.find_counter_target()
            .filter(|_| self.uses_sequence())
            .map(|it| format!("({})", it.render_next_value()))
    }
}

impl TableDefinition {
    /// Returns the index of the column whose sequence generates the rowids, and that sequence.
    pub fn find_rowid_sequence(&self) -> Option<(usize, &Sequence)> {
        let mut columns = self
            .columns
            .iter()
            .enumerate()
            .filter(|(_, column)| column.uses_sequence());
        columns.find_map(|(index, column)| {
            Some((
                index,
                column.sequence.as_ref().filter(|it| it.counter.is_none())?,
            ))
        })
    }

    pub fn iter_sequences(&self) -> impl Iterator<Item = &Sequence> {
        self.columns
            .iter()
            .filter_map(|column| column.sequence.as_ref())
    }
}

impl Parser<'_> {
    /// Consumes `GENERATED ... AS IDENTITY` if it comes next.
    pub fn take_identity(&mut self) -> Result<Option<(Identity, SequenceOptions)>, SqlError> {
        let identity = if self.accept("GENERATED ALWAYS AS IDENTITY") {
            Identity::Always
        } else if self.accept("GENERATED BY DEFAULT AS IDENTITY") {
            Identity::ByDefault
        } else {
            return Ok(None);
        };
        let mut options = SequenceOptions::default();
        if self.accept("(") {
            self.take_sequence_options(&mut options, false)?;
            self.expect(")")?;
        }
        Ok(Some((identity, options)))
    }

    /// Adds the options up to any `OWNED BY` to `options`.
    pub fn take_sequence_options(
        &mut self,
        options: &mut SequenceOptions,
        can_restart: bool,
    ) -> Result<(), SqlError> {
        const PHRASES: [&str; 12] = [
            "AS",
            "INCREMENT BY",
            "INCREMENT",
            "MINVALUE",
            "MAXVALUE",
            "NO MINVALUE",
            "NO MAXVALUE",
            "START WITH",
            "START",
            "CACHE",
            "CYCLE",
            "NO CYCLE",
        ];
        while (self.peek()).is_some_and(|token| !token.is_any(&[")", ",", ";", "OWNED"])) {
            self.accept("SET");
            if self.accept("SEQUENCE NAME") {
                let name = self.take_qualified_name()?.name.into_truncated();
                options.name = split_stored_name(&name).1.to_owned();
                continue;
            } else if can_restart && self.accept("RESTART") {
                let has_value = self.accept("WITH")
                    || (self.peek()).is_some_and(|it| !it.is_name() && !it.is_any(&[",", ";"]));
                options.restart = Some(has_value.then(|| self.take_sequence_value()).transpose()?);
                continue;
            }
            options.options.push(match self.take_phrase(&PHRASES)? {
                "AS" => {
                    SequenceOption::Type(Type::from_oid(self.take_type()?).unwrap_or(Type::Text))
                }
                "INCREMENT BY" | "INCREMENT" => {
                    SequenceOption::Increment(self.take_sequence_value()?)
                }
                "MINVALUE" => SequenceOption::MinValue(Some(self.take_sequence_value()?)),
                "MAXVALUE" => SequenceOption::MaxValue(Some(self.take_sequence_value()?)),
                "NO MINVALUE" => SequenceOption::MinValue(None),
                "NO MAXVALUE" => SequenceOption::MaxValue(None),
                "START WITH" | "START" => SequenceOption::Start(self.take_sequence_value()?),
                "CACHE" => SequenceOption::CacheSize(self.take_sequence_value()?),
                phrase => SequenceOption::Cycle(phrase == "CYCLE"),
            });
        }
        Ok(())
    }

    fn take_sequence_value(&mut self) -> Result<i64, SqlError> {
        let text = self.take_option_value()?;
        text.parse().map_err(|_| {
            SqlError::new(
                SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
                format!("a sequence's option must be a bigint, not {text}"),
            )
        })
    }
}

impl SequenceOptions {
    pub fn is_empty(&self) -> bool {
        self.options.is_empty() && self.restart.is_none()
    }

    /// Returns the sequence of a new identity column.
    pub fn create_sequence(&self, column_type: Type) -> Result<Sequence, SqlError> {
        let mut sequence = Sequence {
            name: self.name.clone(),
            ..Sequence::default()
        };
        sequence
            .apply_options(self, column_type, true)
            .map(|_| sequence)
    }
}
