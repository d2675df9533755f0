//! `inet`, `cidr` and `macaddr`, whose stored form is their text format.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use tenure_protocol::{ErrorOrigin, SqlError};

use crate::errors::create_input_error;
use crate::types::Type;

/// PostgreSQL's numbers of the address families.
const FAMILY_CODES: [u8; 2] = [2, 3];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Network {
    pub is_version_6: bool,
    /// An IPv4 address is in the highest bits.
    pub bits: u128,
    pub mask_length: u32,
}

impl Network {
    /// An IPv4 address may omit the zeros after its network part.
    pub fn parse(text: &str, data_type: Type) -> Result<Self, SqlError> {
        let (address, mask) = text
            .split_once('/')
            .map_or((text, None), |(address, mask)| (address, Some(mask)));
        let omitted_count = if address.contains(':') || mask.is_none() {
            0
        } else {
            3_usize.saturating_sub(address.matches('.').count())
        };
        let parse = || {
            let mut network = Self::from_address(
                [address, &".0".repeat(omitted_count)]
                    .concat()
                    .parse()
                    .ok()?,
            );
            let max_length = network.mask_length
                - if data_type == Type::CIDR {
                    0
                } else {
                    8 * omitted_count as u32
                };
            network.mask_length = mask.map_or(Some(max_length), |it| {
                it.parse()
                    .ok()
                    .filter(|length| *length <= max_length && !it.starts_with('+'))
            })?;
            Some(network).filter(|it| data_type != Type::CIDR || it.bits & !it.get_mask() == 0)
        };
        parse().ok_or_else(|| {
            // PostgreSQL also reads leading zeros, and a `cidr` that has neither all octets nor a mask.
            let octets = || address.split('.');
            let may_be_valid = octets().count() <= 4
                && octets().all(|it| it.parse::<u8>().is_ok())
                && (octets().any(|it| it.len() > 1 && it.starts_with('0'))
                    || data_type == Type::CIDR && mask.is_none());
            create_input_error(text, data_type)
                .with_origin(ErrorOrigin::for_rejected_input(may_be_valid))
        })
    }

    fn from_address(address: IpAddr) -> Self {
        match address {
            IpAddr::V4(it) => Self {
                is_version_6: false,
                bits: u128::from(it.to_bits()) << 96,
                mask_length: 32,
            },
            IpAddr::V6(it) => Self {
                is_version_6: true,
                bits: it.to_bits(),
                mask_length: 128,
            },
        }
    }

    /// The format is the family, the mask's length, whether the type is `cidr`, the address's size and the address.
    pub(super) fn parse_binary(bytes: &[u8]) -> Option<Self> {
        let (&[family, mask_length, _, size], address) = bytes.split_first_chunk()?;
        let network = Self::from_address(
            <[u8; 4]>::try_from(address)
                .map(IpAddr::from)
                .or(<[u8; 16]>::try_from(address).map(IpAddr::from))
                .ok()?,
        );
        (family == FAMILY_CODES[usize::from(network.is_version_6)]
            && usize::from(size) == address.len())
        .then_some(Self {
            mask_length: mask_length.into(),
            ..network
        })
    }

    pub(super) fn write_binary(self, data_type: Type, output: &mut Vec<u8>) {
        let size = (self.get_width() / 8) as u8;
        output.extend([
            FAMILY_CODES[usize::from(self.is_version_6)],
            self.mask_length as u8,
            (data_type == Type::CIDR).into(),
            size,
        ]);
        output.extend(&self.bits.to_be_bytes()[..size.into()]);
    }

    pub fn get_width(self) -> u32 {
        if self.is_version_6 { 128 } else { 32 }
    }

    pub fn get_mask(self) -> u128 {
        !u128::MAX.unbounded_shr(self.mask_length)
    }

    pub fn contains(self, other: Self) -> bool {
        self.is_version_6 == other.is_version_6
            && self.mask_length <= other.mask_length
            && (self.bits ^ other.bits) & self.get_mask() == 0
    }

    pub fn format_address(self) -> String {
        match self.bits {
            bits if !self.is_version_6 => Ipv4Addr::from_bits((bits >> 96) as u32).to_string(),
            // PostgreSQL keeps the notation of IPv4-compatible addresses.
            bits @ 0x1_0000..=0xffff_ffff => format!("::{}", Ipv4Addr::from_bits(bits as u32)),
            bits => Ipv6Addr::from_bits(bits).to_string(),
        }
    }

    pub fn format_text(self, data_type: Type) -> String {
        match data_type == Type::INET && self.mask_length == self.get_width() {
            true => self.format_address(),
            false => format!("{}/{}", self.format_address(), self.mask_length),
        }
    }
}

/// Orders by the family, then by the bits of the network part, and then by the whole address.
pub(crate) fn create_network_key(text: &str) -> Vec<u8> {
    let Ok(network) = Network::parse(text, Type::INET) else {
        return text.into();
    };
    let mut key = vec![network.is_version_6.into()];
    key.extend((0..network.mask_length).map(|index| 1 + (network.bits >> (127 - index) & 1) as u8));
    key.push(0);
    key.extend(network.bits.to_be_bytes());
    key
}

pub(super) fn parse_mac_address(text: &str) -> Option<Vec<u8>> {
    let separator = text.chars().find(|it| ":-.".contains(*it)).unwrap_or(':');
    let groups = Vec::from_iter(text.trim_ascii().split(separator));
    matches!(
        (separator, groups.len()),
        (':' | '-', 1 | 2 | 6) | ('.' | '-', 3)
    )
    .then_some(())?;
    let width = 12 / groups.len();
    let is_valid = |group: &&str| group.len() == width || (width, group.len()) == (2, 1);
    let digits = groups
        .iter()
        .all(is_valid)
        .then(|| String::from_iter(groups.iter().map(|group| format!("{group:0>2}"))))?;
    hex::decode(digits).ok().filter(|bytes| bytes.len() == 6)
}

pub(super) fn format_mac_address(bytes: &[u8]) -> String {
    Vec::from_iter(bytes.iter().map(|byte| format!("{byte:02x}"))).join(":")
}
