//! A gateway, a scripted controller with one database, and helpers to reach them.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use pgwire::api::auth::sasl::scram::{ScramSecret, gen_salted_password};
use tenure_gateway::{Gateway, Options};
use tenure_node::NodeOptions;
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse, ControllerService, Credentials,
    ScramVerifier,
};
use tenure_protocol::messages::gateway_control::{
    GatewayControlService, GatewayRequest, GatewayResponse,
};
use tenure_protocol::{ClusterVersion, DatabaseId, Revision, Route, Service};
use tenure_rpc::{Client, ClusterSecret, Endpoint, Listener};
use tokio_postgres::NoTls;

use crate::raw_client::RawClient;
use crate::writer::Writer;

pub const DATABASE: DatabaseId = DatabaseId(7);
pub const PASSWORD: &str = "password of shop";
pub const TIMEOUT: Duration = Duration::from_secs(30);
const SECRET: &str = "the secret of this test cluster";

#[derive(Default)]
pub struct Catalog {
    /// `None` while the database has no writer.
    pub route: Option<Route>,
    pub is_unavailable: bool,
    pub password_suffix: &'static str,
    pub revoked_incarnation: Option<Revision>,
    pub lookup_count: usize,
    pub registration_count: u64,
    gateway_address: String,
}

pub struct Cluster {
    pub address: SocketAddr,
    pub catalog: Arc<Mutex<Catalog>>,
    pub writer: Writer,
}

impl Cluster {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await.unwrap()
    }

    pub async fn start_with(
        configure: impl FnOnce(&mut Options),
    ) -> Result<Self, tenure_gateway::Error> {
        let writer = Writer::start(1).await;
        let catalog = Arc::new(Mutex::new(Catalog {
            route: Some(writer.serve_term(1)),
            ..Catalog::default()
        }));
        let secret_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&secret_file, SECRET).unwrap();
        let mut options = Options {
            node: NodeOptions {
                node_id: "gateway-1".to_owned(),
                listen: "127.0.0.1:0".to_owned(),
                advertise: None,
                controllers: vec![start_controller(catalog.clone()).await],
                secret_file: secret_file.path().to_owned(),
                node_tls: Default::default(),
                monitoring_listen: None,
                failure_domain: None,
            },
            http_listen: None,
            sql_listen: "127.0.0.1:0".to_owned(),
            sql_advertise: None,
            threads: 2,
            max_connections: 10_000,
            memory: Default::default(),
            tls: Default::default(),
            drain: Default::default(),
            is_successor: false,
        };
        configure(&mut options);
        let gateway = Gateway::bind(&options).await?;
        let address = gateway.get_sql_address();
        tokio::spawn(gateway.serve());
        Ok(Self {
            address,
            catalog,
            writer,
        })
    }

    pub fn set_route(&self, route: Option<Route>) {
        self.catalog.lock().unwrap().route = route;
    }

    pub async fn connect_raw(&self) -> RawClient {
        let mut client = RawClient::connect(self.address).await;
        let transcript = client.log_in(&[("user", "shop")], PASSWORD).await;
        assert!(transcript.ends_with("Z(I)"), "{transcript}");
        client
    }

    pub async fn connect_driver(&self) -> tokio_postgres::Client {
        let mut config = tokio_postgres::Config::new();
        config.host("127.0.0.1").port(self.address.port());
        config.user("shop").password(PASSWORD);
        let (client, connection) = config.connect(NoTls).await.unwrap();
        tokio::spawn(connection);
        client
    }

    pub async fn call_gateway<S: Service>(&self, request: S::Request) -> S::Response {
        self.call_with_secret::<S>(request, create_secret()).await
    }

    /// A cluster version spreads along connections.
    pub async fn commit_newest_version(&self) {
        let secret = create_secret();
        secret.raise_cluster_version(ClusterVersion::NEWEST);
        let request = GatewayRequest::CountSessions(DATABASE);
        self.call_with_secret::<GatewayControlService>(request, secret)
            .await;
    }

    async fn call_with_secret<S: Service>(
        &self,
        request: S::Request,
        secret: ClusterSecret,
    ) -> S::Response {
        let address = self.catalog.lock().unwrap().gateway_address.clone();
        let client = Client::<S>::new(Endpoint::new(address, 0), secret);
        client.call(&request, TIMEOUT).await.unwrap()
    }

    pub async fn call_gateway_control(&self, request: GatewayRequest) -> GatewayResponse {
        self.call_gateway::<GatewayControlService>(request).await
    }
}

pub fn create_secret() -> ClusterSecret {
    ClusterSecret::new(SECRET)
}

pub async fn wait_until(mut is_done: impl FnMut() -> bool) {
    let poll = async {
        while !is_done() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    (tokio::time::timeout(TIMEOUT, poll).await).expect("the condition never held");
}

async fn start_controller(catalog: Arc<Mutex<Catalog>>) -> String {
    let mut listener = Listener::bind("127.0.0.1:0", create_secret())
        .await
        .unwrap();
    let address = listener.get_local_address().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            let catalog = catalog.clone();
            let answer = move |(_, request)| {
                std::future::ready(catalog.lock().unwrap().answer_request(request))
            };
            tokio::spawn(
                listener
                    .accept()
                    .await
                    .serve_calls::<ControllerService, _>(answer),
            );
        }
    });
    address
}

impl Catalog {
    fn answer_request(
        &mut self,
        request: ControllerRequest,
    ) -> Result<ControllerResponse, ControllerError> {
        let unavailable = ControllerError::Unavailable("scripted".to_owned());
        match request {
            _ if self.is_unavailable => Err(unavailable),
            ControllerRequest::Register(registration) => {
                self.gateway_address = registration.peer.address.to_string();
                self.registration_count += 1;
                let incarnation = Revision(10 * self.registration_count);
                Ok(ControllerResponse::Registered {
                    incarnation,
                    cluster_id: 0,
                })
            }
            ControllerRequest::GetCredentials { gateway, .. }
                if gateway == self.revoked_incarnation =>
            {
                self.lookup_count += 1;
                Err(ControllerError::GatewayRevoked)
            }
            ControllerRequest::GetCredentials { database_name, .. } => match database_name.as_str()
            {
                "shop" | "blog" => Ok(ControllerResponse::Credentials(Credentials {
                    is_suspended: false,
                    login: None,
                    database: DATABASE,
                    verifier: create_verifier(&format!(
                        "password of {database_name}{}",
                        self.password_suffix
                    )),
                    user: database_name,
                    route: self.route.clone(),
                })),
                _ => Err(ControllerError::UnknownDatabase),
            },
            ControllerRequest::GetRoute { .. } => {
                self.lookup_count += 1;
                (self.route.clone().map(ControllerResponse::Route)).ok_or(unavailable)
            }
            ControllerRequest::GetCatalogId | ControllerRequest::CheckIncarnation(_) => {
                Err(unavailable)
            }
            request => panic!("a gateway sent {request:?}"),
        }
    }
}

fn create_verifier(password: &str) -> ScramVerifier {
    let (salt, iteration_count) = ([3; 16], 2);
    let salted = gen_salted_password(password, &salt, iteration_count).unwrap();
    let ScramSecret::Verifier {
        stored_key,
        server_key,
        ..
    } = ScramSecret::verifier_from_salted_password(salt.into(), salted, iteration_count)
    else {
        unreachable!("the constructor returns a verifier");
    };
    ScramVerifier {
        salt,
        iteration_count: iteration_count as u32,
        stored_key: stored_key.try_into().unwrap(),
        server_key: server_key.try_into().unwrap(),
    }
}
