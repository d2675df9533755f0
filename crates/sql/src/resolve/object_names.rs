//! `regclass` and `regtype` literals, which in a definition must not follow the `search_path` of its reader.

use tenure_sql_core::builtins::{Routine, Volatility};
use tenure_sql_core::codec::array::list_elements;
use tenure_sql_core::codec::format_value;
use tenure_sql_core::environment::NoEnvironment;
use tenure_sql_core::errors::create_type_error;
use tenure_sql_core::functions::cast_value;
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::types::{FIRST_USER_OID, RecordType, Type, TypeBody};
use tenure_sql_core::value::Value;

use super::{Binding, Resolver, Result, refuse};
use crate::bound_names::{BOUND_NAME_PREFIX, qualify_relation_name};
use crate::schema::stored_catalog::ROW_TYPE_OFFSET;
use crate::tree::{Expression, ExpressionKind};

/// The meaning of their literals depends on the `search_path`.
const PATH_DEPENDENT_TYPES: [Type; 3] = [
    Type::REGCLASS,
    Type::REGPROCEDURE,
    Type::create_object_id(24),
];

impl Resolver<'_> {
    /// Returns `None` unless the literal `name` of type `target` needs binding.
    pub(super) fn bind_object_name(
        &mut self,
        name: &str,
        target: Type,
    ) -> Result<Option<Expression>> {
        match target {
            Type::REGCLASS | Type::REGTYPE if name == "-" || name.parse::<u32>().is_ok() => {
                Ok(None)
            }
            Type::REGTYPE => self.bind_type(name),
            _ if self.stored_in.is_none() && !self.binds_object_names => Ok(None),
            Type::REGCLASS => self.bind_relation(name).map(Some),
            Type::Array(element) if element.get_type() == Type::REGTYPE => {
                self.check_built_in_types(name).map(|()| None)
            }
            Type::Array(element) if PATH_DEPENDENT_TYPES.contains(&element.get_type()) => refuse(
                &format!("a {target} literal in a definition"),
                "Write ARRAY[...], and cast each element.",
            ),
            _ if PATH_DEPENDENT_TYPES.contains(&target) => {
                self.check_routine_name(name).map(|()| None)
            }
            _ => Ok(None),
        }
    }

    /// A definition keeps the relation that `name` denotes under this session's `search_path`.
    fn bind_relation(&mut self, name: &str) -> Result<Expression> {
        let qualified_name = match self.get_stored_names().and_then(|it| it.find_literal(name)) {
            Some(qualified_name) => qualified_name.to_owned().into(),
            None => qualify_relation_name(self.schema, name)?,
        };
        let literal = Expression::from_constant(name.to_owned().into(), Type::Unknown);
        self.log_literal(&literal, Type::REGCLASS, &qualified_name);
        self.record_binding(|| {
            Binding::RelationLiteral(format_value(&qualified_name).into_owned())
        });
        let operand = Expression::from_constant(qualified_name, Type::Text);
        let template = [BOUND_NAME_PREFIX, "{0})"].concat();
        let mut routine = Routine::new(vec![Type::Text], Type::REGCLASS, template);
        routine.volatility = Volatility::Stable;
        Ok(Expression::new(
            ExpressionKind::Call(routine.into()),
            vec![operand],
            Type::REGCLASS,
        ))
    }

    fn bind_type(&mut self, name: &str) -> Result<Option<Expression>> {
        let Some((user_type, is_array)) = self.schema.find_literal_type(name)? else {
            if self.stored_in.is_some() {
                let rows = self
                    .schema
                    .query_rows("SELECT tenure_catalog('to_regtype', ?1)", &[name])?;
                if !matches!(rows.concat()[..], [Value::Integer(oid)] if oid < FIRST_USER_OID.into())
                {
                    return Err(create_type_error(name));
                }
            }
            return Ok(None);
        };
        self.record_binding(|| Binding::Type(user_type.oid.0));
        // The OID of an array follows from that of its element, whatever kind of type that is.
        let array_type = Type::Record(RecordType::Named(user_type.oid)).to_array();
        let type_oid = array_type
            .filter(|_| is_array)
            .map_or(user_type.oid, Type::get_oid);
        if !matches!(user_type.body, TypeBody::Row(_)) {
            return Ok(Some(Expression::from_constant(
                type_oid.0.into(),
                Type::REGTYPE,
            )));
        } else if self.stored_in.is_none() {
            return Ok(None);
        }
        let path = TokenCursor::new(name).take_type_syntax()?.path;
        let names = path[..path.len() - 1].iter().chain([&user_type.name]);
        let relation =
            self.bind_relation(&Vec::from_iter(names.map(|it| quote_name(it))).join("."))?;
        let offset = type_oid.0 + ROW_TYPE_OFFSET - user_type.oid.0;
        let operands = [
            relation,
            Expression::from_constant(offset.into(), Type::Int8),
        ];
        Ok(Some(Expression::from_syntax(
            &["(", " + ", ")"],
            operands,
            Type::REGTYPE,
        )))
    }

    /// The name is looked up at each read, so a stored routine needs its schema.
    fn check_routine_name(&self, text: &str) -> Result<()> {
        let mut cursor = TokenCursor::new(text);
        if let Ok(name) = cursor.take_identifier()
            && !cursor.accept(".")
            && !self.schema.list_visible_routines(&[name])?.is_empty()
        {
            return refuse(
                "a routine's name without its schema in a literal of a definition",
                "Add the schema.",
            );
        }
        Ok(())
    }

    fn check_built_in_types(&self, array_literal: &str) -> Result<()> {
        let array_type = Type::Text.to_array().unwrap_or(Type::Text);
        let array = cast_value(
            &array_literal.into(),
            Type::Text,
            array_type,
            false,
            &NoEnvironment,
        )?;
        for name in list_elements(&array, Type::Text, &NoEnvironment)? {
            if self
                .schema
                .find_literal_type(&format_value(&name))?
                .is_some()
            {
                return refuse(
                    "a user's type in a regtype[] literal of a definition",
                    "Write ARRAY['name'::regtype].",
                );
            }
        }
        Ok(())
    }
}
