//! The functions and operators on `inet` and `cidr`.

use super::FunctionResult;
use crate::codec::format_value;
use crate::codec::network::Network;
use crate::environment::Environment;
use crate::errors::create_argument_error;
use crate::types::Type;
use crate::value::Value;

/// `pg_network(name of the function or operator, first operand, second operand or 0)`.
pub(super) fn call_network_function(
    arguments: &[Value<'_>],
    _: &dyn Environment,
) -> FunctionResult {
    let parse_operand = |index: usize| Network::parse(&format_value(&arguments[index]), Type::INET);
    let (name, network) = (format_value(&arguments[0]), parse_operand(1)?);
    let (mask, width) = (network.get_mask(), network.get_width());
    let create_address = |bits, mask_length| {
        Network {
            bits,
            mask_length,
            ..network
        }
        .format_text(Type::INET)
        .into()
    };
    Ok(match &*name {
        "host" => network.format_address().into(),
        "masklen" => network.mask_length.into(),
        "family" => Value::Integer(if network.is_version_6 { 6 } else { 4 }),
        "network" => Network {
            bits: network.bits & mask,
            ..network
        }
        .format_text(Type::CIDR)
        .into(),
        "broadcast" => create_address(network.bits | !mask, network.mask_length),
        "netmask" => create_address(mask, width),
        "hostmask" => create_address(!mask, width),
        "set_masklen" => match arguments[2].get_integer()? {
            -1 => create_address(network.bits, width),
            length if (0..=width.into()).contains(&length) => {
                create_address(network.bits, length as u32)
            }
            length => {
                return Err(create_argument_error(format!(
                    "invalid mask length: {length}"
                )));
            }
        },
        operator => {
            let other = parse_operand(2)?;
            let is_related = !operator.starts_with('<') && network.contains(other)
                || !operator.starts_with('>') && other.contains(network);
            (is_related
                && !(matches!(operator, "<<" | ">>") && network.mask_length == other.mask_length))
                .into()
        }
    })
}
