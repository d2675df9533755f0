//! A session that receives notifications.

use std::future::poll_fn;

use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio_postgres::{AsyncMessage, Client, Error, NoTls, Notification};

use crate::{TestCluster, TestDatabase};

pub struct Listener {
    pub client: Client,
    pub notifications: UnboundedReceiver<Result<Notification, Error>>,
}

impl Listener {
    /// Returns the payloads before the next one that is `end`.
    pub async fn receive_until_end(&mut self) -> Result<Vec<String>, Error> {
        let mut payloads = Vec::new();
        loop {
            let notification = self
                .notifications
                .recv()
                .await
                .expect("the connection closed without an error")?;
            match notification.payload() {
                "end" => return Ok(payloads),
                payload => payloads.push(payload.to_owned()),
            }
        }
    }
}

impl TestCluster {
    /// Opens a session through the first gateway, which listens to the channel `events`.
    pub async fn connect_listener(&self, database: &TestDatabase) -> Listener {
        let config = self.get_connection_config(database, 0);
        let (client, mut connection) = config.connect(NoTls).await.unwrap();
        let (sender, notifications) = unbounded_channel();
        tokio::spawn(async move {
            while let Some(message) = poll_fn(|context| connection.poll_message(context)).await {
                match message {
                    Ok(AsyncMessage::Notification(notification)) => {
                        drop(sender.send(Ok(notification)))
                    }
                    Ok(_) => {}
                    Err(error) => return drop(sender.send(Err(error))),
                }
            }
        });
        client.batch_execute("LISTEN events").await.unwrap();
        Listener {
            client,
            notifications,
        }
    }
}
