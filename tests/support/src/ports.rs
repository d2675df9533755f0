//! Reserves the ports of one cluster, across all test processes on the machine.

use std::net::{Ipv4Addr, TcpListener};

const PORT_COUNT: u16 = 200;
/// Below the ephemeral range, so that no outgoing connection takes the port of a node that is down.
const BASE_PORTS: std::ops::Range<u16> = 20_000..32_000;

pub struct PortRange {
    pub base_port: u16,
    /// The port after the range. Holding it is the reservation, which ends with the process.
    _reservation: TcpListener,
}

impl PortRange {
    pub fn reserve() -> Self {
        let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let reserve_range = |base_port| {
            let _reservation = bind_port(base_port + PORT_COUNT)?;
            let is_free = (base_port..base_port + PORT_COUNT).all(|port| bind_port(port).is_some());
            is_free.then_some(Self {
                base_port,
                _reservation,
            })
        };
        let mut base_ports = BASE_PORTS.step_by(usize::from(PORT_COUNT) + 1);
        base_ports
            .find_map(reserve_range)
            .expect("no range of 200 ports is free")
    }
}
