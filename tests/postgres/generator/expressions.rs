//! Expands the templates of `expressions.txt`.

use std::collections::HashMap;
use std::sync::LazyLock;

use super::values::{Type, find_type};
use super::{Column, Generator};

/// The templates of each section, with their result types.
static SECTIONS: LazyLock<HashMap<&str, Vec<(&str, &str)>>> = LazyLock::new(|| {
    let parse_section = |section: &'static str| {
        let (name, body) = section.split_once("]\n").unwrap();
        let lines = body
            .lines()
            .filter(|line| !line.is_empty() && !line.starts_with('#'));
        (
            name,
            lines
                .map(|line| line.split_once(": ").expect(line))
                .collect(),
        )
    };
    include_str!("expressions.txt")
        .split("\n[")
        .skip(1)
        .map(parse_section)
        .collect()
});

#[derive(Clone, Copy)]
pub(super) struct Context<'a> {
    pub columns: &'a [Column],
    pub depth: u32,
    /// The sections from which operators and functions are drawn.
    pub sections: &'static [&'static str],
}

impl<'a> Context<'a> {
    /// For expressions that never fail.
    pub fn total(columns: &'a [Column], depth: u32) -> Self {
        Self {
            columns,
            depth,
            sections: &["immutable", "stable", "subquery"],
        }
    }

    pub fn fallible(columns: &'a [Column], depth: u32) -> Self {
        Self {
            columns,
            depth,
            sections: &["fallible"],
        }
    }

    /// For expressions that a schema can hold.
    pub fn immutable(columns: &'a [Column], depth: u32) -> Self {
        Self {
            columns,
            depth,
            sections: &["immutable"],
        }
    }
}

/// Returns an expression that is the same for all equal values of `sql`.
pub(super) fn canonicalize(sql: &str, data_type: Type) -> String {
    match data_type.name {
        "numeric" => format!("round({sql}, 4)"),
        "float4" | "float8" => format!("({sql} + 0::float4)"),
        "interval" => format!(
            "(interval '1 sec' * extract(epoch FROM {sql}) - interval '126 hours' * extract(year FROM {sql}))"
        ),
        "bpchar" => format!("({sql})::char(12)"),
        _ => sql.to_owned(),
    }
}

impl Generator {
    pub(super) fn create_expression(
        &mut self,
        data_type: Type,
        mut context: Context<'_>,
    ) -> String {
        if context.depth > 0 && self.draw_percent(75) {
            context.depth -= 1;
            let template = self
                .choose_template(context.sections, data_type)
                .or_else(|| {
                    context = Context::total(context.columns, context.depth);
                    self.choose_template(context.sections, data_type)
                });
            return format!(
                "({})",
                self.expand_template(template.unwrap(), data_type, context)
            );
        }
        let columns = Vec::from_iter(
            context
                .columns
                .iter()
                .filter(|column| column.data_type.name == data_type.name),
        );
        if !columns.is_empty() && self.draw_percent(85) {
            return self.choose(&columns).name.clone();
        }
        let text = self.create_value(data_type);
        self.render_typed(data_type, text)
    }

    pub(super) fn create_condition(&mut self, context: Context<'_>) -> String {
        let template = self.choose_template(context.sections, find_type("bool"));
        format!(
            "({})",
            self.expand_template(template.unwrap(), find_type("bool"), context)
        )
    }

    /// Returns a call from `section`, and its type.
    pub(super) fn create_call(&mut self, section: &str, context: Context<'_>) -> (String, Type) {
        let (types, template) = self.choose(&SECTIONS[section]);
        let data_type = self.choose_listed_type(types, context);
        (
            self.expand_template(template, data_type, context),
            data_type,
        )
    }

    /// Favors the types of the columns in scope.
    pub(super) fn choose_type_in(&mut self, columns: &[Column]) -> Type {
        match !columns.is_empty() && self.draw_percent(80) {
            true => self.choose(columns).data_type,
            false => self.choose_type(),
        }
    }

    fn choose_listed_type(&mut self, names: &str, context: Context<'_>) -> Type {
        match names {
            "any" => self.choose_type_in(context.columns),
            _ => find_type(&self.choose_word(expand_type_class(names), ' ')),
        }
    }

    fn choose_template(&mut self, sections: &[&str], data_type: Type) -> Option<&'static str> {
        let has_type = |(types, _): &&(&str, &str)| {
            *types == "any"
                || expand_type_class(types)
                    .split(' ')
                    .any(|name| name == data_type.name)
        };
        let templates = Vec::from_iter(
            sections
                .iter()
                .flat_map(|name| &SECTIONS[name])
                .filter(has_type),
        );
        (!templates.is_empty()).then(|| self.choose(&templates).1)
    }

    fn expand_template(
        &mut self,
        template: &str,
        result_type: Type,
        context: Context<'_>,
    ) -> String {
        let shared_type = self.choose_type_in(context.columns);
        let (mut output, mut rest) = (String::new(), template);
        while let Some((text, tail)) = rest.split_once('{') {
            let placeholder;
            (placeholder, rest) = tail.split_once('}').expect(template);
            let (form, type_names) = placeholder.split_once(':').unwrap_or(("", placeholder));
            output += text;
            if placeholder.contains(';') {
                output += &self.choose_word(placeholder, ';');
                continue;
            }
            let data_type = match type_names {
                "T" => result_type,
                "A" => shared_type,
                _ => self.choose_listed_type(type_names, context),
            };
            output += &self.expand_placeholder(form, data_type, context);
        }
        output + rest
    }

    fn expand_placeholder(&mut self, form: &str, data_type: Type, context: Context<'_>) -> String {
        match form {
            "" => self.create_expression(data_type, context),
            "canonical" => canonicalize(&self.create_expression(data_type, context), data_type),
            "untyped" => {
                let text = self.create_value(data_type);
                self.render_untyped(data_type, text)
            }
            "array" => self.create_untyped_array(data_type),
            "name" => self.choose(data_type.spellings).to_owned(),
            "narrow" => self.choose(data_type.narrow_spellings).to_owned(),
            "query" => self.create_select(&[data_type], context.columns, context.depth.min(1)),
            "like" | "regexp" | "key" => {
                let text = self.choose(&SECTIONS[form]).1.to_owned();
                self.render_untyped(data_type, Some(text))
            }
            "path" => {
                let steps = self.create_list(3, |it| it.choose(&SECTIONS["step"]).1);
                match self.draw_percent(30) {
                    true => format!("ARRAY['{}']", steps.join("', '")),
                    false => self.render_array(data_type, Some(&steps.join(","))),
                }
            }
            "like_parts" | "regexp_parts" => {
                let text = self.create_string(SECTIONS[form][0].1, 5);
                self.render_untyped(data_type, Some(text))
            }
            _ => panic!("unknown placeholder form {form}"),
        }
    }
}

fn expand_type_class(name: &str) -> &str {
    match name {
        "integer" => "int2 int4 int8",
        "exact" => "int2 int4 int8 numeric",
        "number" => "int2 int4 int8 numeric float4 float8",
        "string" => "text text varchar bpchar",
        "instant" => "date timestamp timestamptz",
        _ => name,
    }
}
