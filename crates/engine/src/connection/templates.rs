//! Plans that serve every statement with the same [`Template`].
//!
//! A statement that has no such plan is compiled as it was written, so each error is that of the
//! client's own text. The second statement with a template also compiles the template, which is kept
//! only if it agrees with that statement's plan.
//!
//! The two plans of a condition can find rows in different orders, and a reopened portal must not depend on what
//! a connection has seen. So a template with a condition is compiled at once, and runs from the start.

use std::collections::HashSet;
use std::rc::Rc;

use tenure_runtime::memory::ProgramCharge;
use tenure_sql::schema::Schema;
use tenure_sql::{SearchPath, Template};

use super::plan::{ProgramSize, StatementCache};
use super::{Connection, Plan};
use crate::task::Task;

pub(super) enum TemplateState {
    SeenOnce,
    Compiled(Rc<Plan>),
    Refused,
}

impl ProgramSize for TemplateState {
    fn get_program_charge(&self) -> Option<&ProgramCharge> {
        match self {
            Self::Compiled(plan) => plan.get_program_charge(),
            Self::SeenOnce | Self::Refused => None,
        }
    }
}

#[derive(Default)]
pub(super) struct TemplateCache {
    pub states: StatementCache<TemplateState>,
    value_sensitive_relations: Option<HashSet<String>>,
}

impl TemplateCache {
    /// Returns `None` also if a literal is not a value of its type, which compiling then reports.
    pub fn get(&mut self, template: &Template<'_>, search_path: &SearchPath) -> Option<Rc<Plan>> {
        let TemplateState::Compiled(plan) = self.get_state(template, search_path)? else {
            return None;
        };
        (plan.is_reusable() && template.has_valid_literals(&plan.translation)).then(|| plan.clone())
    }

    fn get_state(
        &mut self,
        template: &Template<'_>,
        search_path: &SearchPath,
    ) -> Option<&TemplateState> {
        (self.states).get(
            template.sql.as_bytes(),
            &template.parameter_types,
            search_path,
        )
    }
}

impl Connection {
    /// Notes that a statement with `template` was compiled to `original`. Returns the plan that must
    /// run instead, if there is one. Runs on a coroutine.
    pub(super) fn record_template(
        &mut self,
        task: &Task,
        template: &Template<'_>,
        original: &Plan,
    ) -> Option<Rc<Plan>> {
        let state = match self.templates.get_state(template, &self.search_path) {
            Some(TemplateState::Refused) => return None,
            Some(TemplateState::Compiled(plan)) if plan.is_reusable() => {
                return self.templates.get(template, &self.search_path);
            }
            None if !template.has_condition => TemplateState::SeenOnce,
            _ => match self.compile_template(template, original) {
                Some(plan) => TemplateState::Compiled(Rc::new(plan)),
                None => TemplateState::Refused,
            },
        };
        // After a failed page read, a plan may be missing or lack the types of its columns.
        if task.failure.has_error() {
            return None;
        }
        let (sql, types) = (template.sql.as_bytes(), &template.parameter_types);
        self.templates
            .states
            .insert(sql, types, &self.search_path, state);
        self.templates.get(template, &self.search_path)
    }

    fn compile_template(&mut self, template: &Template<'_>, original: &Plan) -> Option<Plan> {
        if template.has_condition && self.may_plan_by_value(template) {
            return None;
        }
        let mut translation = template.translate(
            Schema::new(self, &self.relations.schema).with_search_path(&self.search_path),
        )?;
        translation
            .normalized
            .clone_from(&original.translation.normalized);
        let plan = self.compile_translation(translation.into()).ok()?;
        (plan.columns == original.columns
            && plan.untyped_column_indexes == original.untyped_column_indexes)
            .then_some(plan)
    }

    /// Another plan would be slower, and could return unordered rows in another order.
    fn may_plan_by_value(&mut self, template: &Template<'_>) -> bool {
        if self.handle.get_temp_version().is_some() || self.search_path != SearchPath::DEFAULT {
            return true;
        }
        if self.templates.value_sensitive_relations.is_none() {
            let relations = self.get_schema().list_value_sensitive_relations();
            self.templates.value_sensitive_relations = relations.ok();
        }
        (self.templates.value_sensitive_relations.as_ref()).is_none_or(|relations| {
            (template.iter_names()).any(|name| relations.contains(&name.to_ascii_lowercase()))
        })
    }
}
