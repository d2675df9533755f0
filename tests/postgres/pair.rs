//! A session on each server, which receive the same statements.

use std::collections::HashMap;

use crate::client::{Address, Answer, Argument, Client, Outcome, ServerError};
use crate::statement::{Parameter, Protocol, Statement};
use crate::user_types::{UserTypes, is_user_type, replace_user_oids};

const POSTGRES_RELATION_QUERY: &str = "
    SELECT CASE relpersistence WHEN 't' THEN 'pg_temp' ELSE 'public' END AS namespace, relname AS name,
        CASE relkind WHEN 'r' THEN 'table' WHEN 'v' THEN 'view' END AS type
    FROM pg_class WHERE relnamespace IN ('public'::regnamespace, pg_my_temp_schema())";
const TENURE_RELATION_QUERY: &str = "
    SELECT 'public' AS namespace, name, type FROM sqlite_schema WHERE name NOT LIKE 'sqlite%'
    UNION SELECT 'pg_temp', name, type FROM temp.sqlite_schema WHERE name NOT LIKE 'sqlite%'";

/// A text replacement in what Tenure receives, which simulates a defect.
pub type Mutation = (&'static str, &'static str);

#[derive(Clone)]
pub struct DatabasePair {
    pub reference: Address,
    pub tenure: Address,
}

pub struct SessionPair {
    reference: Session,
    tenure: Session,
    /// Another session of the reference, which converts parameters to the binary format.
    encoder: Client,
    pub mutation: Option<Mutation>,
}

struct Session {
    client: Client,
    relation_query: &'static str,
    /// The name and the parameter types of each prepared text with its declared types.
    prepared_statements: HashMap<(String, Vec<u32>), (String, Vec<u32>)>,
}

impl SessionPair {
    pub fn connect(databases: &DatabasePair) -> Self {
        let open_session = |address, relation_query| Session {
            relation_query,
            client: Client::connect(address),
            prepared_statements: HashMap::new(),
        };
        Self {
            reference: open_session(&databases.reference, POSTGRES_RELATION_QUERY),
            tenure: open_session(&databases.tenure, TENURE_RELATION_QUERY),
            encoder: Client::connect(&databases.reference),
            mutation: None,
        }
    }

    /// Returns the reference's outcome and Tenure's. What fails in Tenure has no effect on either.
    pub fn run_statement(
        &mut self,
        statement: &Statement,
        protocol: Protocol,
    ) -> (Outcome, Outcome) {
        let mut mutated = statement.clone();
        if let Some((original, replacement)) = self.mutation {
            mutated.sql = mutated.sql.replace(original, replacement);
        }
        let actual = self
            .tenure
            .run_statement(&mutated, protocol, &mut self.encoder);
        let needs_rollback = actual.is_err() && !self.reference.client.is_in_transaction;
        if needs_rollback {
            self.reference
                .client
                .run_query("BEGIN; SET CONSTRAINTS ALL IMMEDIATE")
                .unwrap();
        }
        let mut expected = self
            .reference
            .run_statement(statement, protocol, &mut self.encoder);
        // PostgreSQL describes a portal after constant folding, which can give `coalesce` or `CASE` the type
        // modifier of one branch. Its description of the statement does not depend on the plan.
        if let (Ok(expected), Ok(actual)) = (&mut expected, &actual)
            && expected.columns != actual.columns
            && let Ok(description) = self.reference.describe_statement(
                "",
                &statement.sql,
                &statement.list_declared_types(),
            )
        {
            for (column, (.., modifier)) in expected.columns.iter_mut().zip(description.columns) {
                column.2 = modifier;
            }
        }
        if needs_rollback {
            self.reference.client.run_query("ROLLBACK").unwrap();
        } else if actual.is_err() != expected.is_err() {
            // Fails the transaction that is still usable.
            self.reference
                .client
                .run_query("SELECT missing_column")
                .unwrap_err();
            self.tenure
                .client
                .run_query("SELECT missing_column")
                .unwrap_err();
        }
        (expected, actual)
    }

    pub fn list_tables(&mut self) -> Vec<String> {
        self.reference.list_relations("table")
    }

    pub fn end_transaction(&mut self) {
        self.reference.run_command("ROLLBACK");
        self.tenure.run_command("ROLLBACK");
    }

    /// Empties both databases and resets both sessions.
    pub fn reset(&mut self) {
        self.reference.reset();
        self.tenure.reset();
    }
}

impl Session {
    fn run_command(&mut self, sql: &str) -> Answer {
        self.client.run_query(sql).expect(sql)
    }

    /// Returns qualified names.
    fn list_relations(&mut self, kind: &str) -> Vec<String> {
        let sql = format!(
            r#"SELECT namespace || '."' || name || '"' FROM ({}) r WHERE type = '{kind}'"#,
            self.relation_query
        );
        let names = self.run_command(&sql).rows.concat().into_iter().flatten();
        names
            .map(|name| String::from_utf8(name.into()).unwrap())
            .collect()
    }

    /// `query` returns the list of their names.
    fn drop_objects(&mut self, kind: &str, query: &str) {
        if let Some(names) = self.run_command(query).rows[0][0].clone() {
            self.run_command(&format!(
                "DROP {kind} {} CASCADE",
                String::from_utf8_lossy(&names)
            ));
        }
    }

    fn reset(&mut self) {
        let sql = "SELECT quote_ident(nspname) FROM pg_namespace WHERE oid >= 16384 AND nspname !~ '^pg_'";
        for name in self.run_command(sql).rows.concat().into_iter().flatten() {
            self.run_command(&format!(
                "DROP SCHEMA {} CASCADE",
                String::from_utf8_lossy(&name)
            ));
        }
        let sql = "SELECT string_agg(oid::regprocedure::text, ', ') FROM pg_proc
            WHERE pronamespace = 'public'::regnamespace AND oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'e')";
        self.drop_objects("ROUTINE", sql);
        let sql = "SELECT string_agg(oid::regclass::text, ', ') FROM pg_class
            WHERE relkind = 'S' AND oid NOT IN (SELECT objid FROM pg_depend WHERE deptype IN ('a', 'i'))";
        self.drop_objects("SEQUENCE", sql);
        let sql = "SELECT string_agg(oid::regclass::text, ', ') FROM pg_class WHERE relkind = 'm'";
        self.drop_objects("MATERIALIZED VIEW", sql);
        for kind in ["view", "table"] {
            let names = self.list_relations(kind).join(", ");
            if !names.is_empty() {
                self.run_command(&format!("DROP {kind} {names}"));
            }
        }
        let sql = "SELECT string_agg(t.oid::regtype::text, ', ') FROM pg_type t LEFT JOIN pg_class c ON c.oid = typrelid
            WHERE t.oid >= 16384 AND (typtype IN ('d', 'e') OR relkind = 'c')";
        self.drop_objects("TYPE", sql);
        self.run_command("DISCARD ALL");
        self.prepared_statements.clear();
    }

    fn run_statement(
        &mut self,
        statement: &Statement,
        protocol: Protocol,
        encoder: &mut Client,
    ) -> Outcome {
        let Statement {
            sql, parameters, ..
        } = statement;
        let declared_types = statement.list_declared_types();
        let mut arguments = Vec::from_iter(parameters.iter().map(encode_text));
        let mut parameter_types = Vec::new();
        match protocol {
            Protocol::Simple if parameters.is_empty() => self.client.push_query(sql),
            Protocol::Simple | Protocol::Unnamed { .. } => {
                let is_binary = protocol == Protocol::Unnamed { is_binary: true };
                self.client
                    .push_parse("", sql, &declared_types)
                    .push_execution("", &arguments, is_binary)
            }
            Protocol::Prepared { is_binary } => {
                let name;
                (name, parameter_types) = self.prepare_statement(sql, declared_types)?;
                if is_binary {
                    let typed_arguments = arguments.iter_mut().zip(&parameter_types);
                    typed_arguments.for_each(|(argument, type_oid)| {
                        convert_to_binary(argument, *type_oid, encoder, &mut self.client)
                    });
                }
                self.client.push_execution(&name, &arguments, is_binary)
            }
        };
        let mut answer = self.client.finish_request(&statement.copy_data)?;
        if !statement.is_ordered() {
            answer.rows.sort();
        }
        answer.parameter_types = parameter_types;
        replace_user_oids(&mut answer, &mut self.client);
        Ok(answer)
    }

    fn describe_statement(&mut self, name: &str, sql: &str, declared_types: &[u32]) -> Outcome {
        self.client
            .push_parse(name, sql, declared_types)
            .push_describe(name)
            .finish_request(&[])
    }

    fn prepare_statement(
        &mut self,
        sql: &str,
        declared_types: Vec<u32>,
    ) -> Result<(String, Vec<u32>), ServerError> {
        let key = (sql.to_owned(), declared_types);
        if !self.prepared_statements.contains_key(&key) {
            let name = format!("s{}", self.prepared_statements.len());
            let description = self.describe_statement(&name, sql, &key.1)?;
            self.prepared_statements
                .insert(key.clone(), (name, description.parameter_types));
        }
        Ok(self.prepared_statements[&key].clone())
    }
}

fn encode_text(parameter: &Parameter) -> Argument {
    Argument {
        is_binary: false,
        bytes: parameter.text.clone().map(Into::into),
    }
}

/// Invalid text stays text.
fn convert_to_binary(
    argument: &mut Argument,
    type_oid: u32,
    encoder: &mut Client,
    recipient: &mut Client,
) {
    let user_types = is_user_type(type_oid).then(|| [recipient, encoder].map(UserTypes::load));
    let type_oid = user_types
        .as_ref()
        .map_or(type_oid, |[own, other]| own.convert_oid(type_oid, other));
    encoder.push_parse("", "SELECT $1", &[type_oid]);
    encoder.push_execution("", std::slice::from_ref(argument), true);
    if let Ok(mut answer) = encoder.finish_request(&[]) {
        *argument = Argument {
            is_binary: true,
            bytes: answer.rows[0].remove(0),
        };
        if let (Some([own, other]), Some(bytes)) = (user_types, &mut argument.bytes) {
            *bytes = other.convert_value(bytes, &own).into();
        }
    }
}
