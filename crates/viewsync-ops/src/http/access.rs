//! Who may see and change a server.

use std::net::IpAddr;

use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST};
use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::{Method, StatusCode};
use viewsync::{Fleet, Plaintext, ServerSpec, Token};

use crate::client::trust::WRONG_TOKEN;

/// Decides on a request for anything but the probes and the page's own files.
pub(super) fn check(
    request: &Parts,
    private: bool,
    token: Option<&Token>,
    fleet: &Fleet,
) -> Result<(), (StatusCode, &'static str)> {
    let header = |name| request.headers.get(name).and_then(|value| value.to_str().ok());
    if !private && !fleet.insecure() && fleet.allow_plaintext() != Plaintext::Everyone {
        return Err((StatusCode::FORBIDDEN, "use https"));
    }
    if let Some(token) = token {
        let offered = header(AUTHORIZATION).and_then(|value| value.split_once(' '));
        let offered = offered.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        return match offered {
            Some((_, offered)) if token.matches(offered.as_bytes()) => Ok(()),
            _ => Err((StatusCode::UNAUTHORIZED, WRONG_TOKEN)),
        };
    }

    // With no token, what is left to fear is a hostile page in the operator's own browser. It can
    // point a name of its own at the loopback address, and it can post anything except JSON.
    if !fleet.insecure() && !header(HOST).is_none_or(|host| is_ours(host, fleet)) {
        return Err((StatusCode::FORBIDDEN, "use an address, or a host name from the fleet file"));
    }
    let is_json = header(CONTENT_TYPE).is_some_and(|kind| kind.starts_with("application/json"));
    if request.method == Method::POST && !is_json {
        return Err((StatusCode::UNSUPPORTED_MEDIA_TYPE, "send Content-Type: application/json"));
    }
    Ok(())
}

fn is_ours(host: &str, fleet: &Fleet) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']).trim_end_matches('.');
        let mut names = fleet.servers().iter().flat_map(ServerSpec::hosts).chain(["localhost"]);
        host.parse::<IpAddr>().is_ok() || names.any(|name| name.eq_ignore_ascii_case(host))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Real-process tests cannot reach this: they connect from the loopback address.
    #[test]
    fn plain_http_from_another_machine_is_refused_unless_the_fleet_is_insecure() {
        let (request, ()) = hyper::Request::get("/status").body(()).unwrap().into_parts();
        let fleet = |insecure| Fleet::builder("c").server("a", "a:1").insecure(insecure).build();
        let allowed = |private, insecure| check(&request, private, None, &fleet(insecure).unwrap());
        assert_eq!(allowed(false, false), Err((StatusCode::FORBIDDEN, "use https")));
        assert_eq!((allowed(true, false), allowed(false, true)), (Ok(()), Ok(())));
    }
}
