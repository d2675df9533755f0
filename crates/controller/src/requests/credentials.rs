//! Answers a gateway's request for the credentials of a login.

use tenure_protocol::Revision;
use tenure_protocol::messages::controller::Credentials;

use super::{Decision, Leader, RequestError};
use crate::catalog::CatalogError;

pub(super) async fn get_credentials(
    leader: &impl Leader,
    database_name: &str,
    user: &str,
    gateway: Option<Revision>,
) -> Decision<Credentials> {
    // A successor may have replaced the password, or suspended or deleted the database.
    leader.confirm_leadership().await?;
    leader.read_catalog(|catalog| {
        if gateway.is_some_and(|incarnation| catalog.is_gateway_revoked(incarnation)) {
            return Err(RequestError::GatewayRevoked);
        }
        let database = catalog.find_database(database_name);
        let database = database.ok_or(CatalogError::UnknownDatabase)?;
        // The gateway asks again, so its client only waits.
        if database.is_in_replacement() {
            return Err(RequestError::Timeout("the restore of the database"));
        }
        let login = database.find_login(user);
        let (user, verifier) = match (login, leader.find_operator_verifier(user)) {
            (Some(login), _) => (user, login.verifier.clone()),
            (None, Some(verifier)) => (user, verifier),
            (None, None) => (&*database.name, database.verifier.clone()),
        };
        Ok(Credentials {
            database: database.id,
            user: user.to_owned(),
            verifier,
            route: catalog.get_nodes().get_usable_route(database),
            is_suspended: database.is_suspended,
            login: login.map(|login| login.grant),
        })
    })
}
