//! Who the queries come from. A store shares its cores and its refusals among clients, which it tells apart by their
//! tokens or else their addresses, so one client's traffic says little about the same traffic from hundreds.

use std::net::Ipv4Addr;

use hyper::header::HeaderValue;

/// Clear of the addresses that a local cluster gives its nodes.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 1);
/// Each pair of an address and an endpoint keeps a connection open, and 300 clients of 400 nodes would need 120,000.
/// So each client keeps to some of the endpoints, once there would be more pairs than this.
const PAIRS_MAX: usize = 2048;

pub enum Identities {
    /// So many loopback addresses.
    Addresses(usize),
    Tokens(Vec<Token>),
}

/// One that was made for this run.
pub struct Token {
    pub name: String,
    pub authorization: HeaderValue,
}

/// Where a request differs from one of the run's own.
#[derive(Default)]
pub struct Identity<'a> {
    pub address: Option<Ipv4Addr>,
    pub authorization: Option<&'a HeaderValue>,
}

impl Identities {
    /// The sender of the `turn`th query to one of several endpoints.
    pub fn sender(&self, endpoint: usize, endpoints: usize, turn: usize) -> Identity<'_> {
        match self {
            Self::Addresses(clients) => {
                let per_endpoint = (PAIRS_MAX / endpoints).clamp(clients.div_ceil(endpoints), *clients);
                let client = (endpoint * clients / endpoints + turn % per_endpoint) % clients;
                let address = Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + client as u32);
                Identity { address: Some(address), authorization: None }
            }
            Self::Tokens(tokens) => {
                let client = (endpoint * tokens.len() / endpoints + turn) % tokens.len();
                Identity { address: None, authorization: Some(&tokens[client].authorization) }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_address_is_used_over_a_bounded_number_of_connections() {
        for (clients, endpoints) in [(2, 1), (7, 6), (300, 6), (300, 99), (300, 399), (24, 1000), (5000, 7)] {
            let identities = Identities::Addresses(clients);
            let turns = (0..endpoints).flat_map(|endpoint| (0..clients).map(move |turn| (endpoint, turn)));
            let pairs: BTreeSet<_> =
                turns.map(|(to, turn)| (identities.sender(to, endpoints, turn).address, to)).collect();
            assert_eq!(pairs.iter().map(|pair| pair.0).collect::<BTreeSet<_>>().len(), clients);
            assert!(pairs.len() <= PAIRS_MAX.max(clients + endpoints), "{clients} of {endpoints}");
        }
    }
}
