//! How a request fails.

use api::ErrorKind;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use protocol::{Obstacle, Reply};

/// Ends the connection after the reply.
pub const HANG_UP: [(&str, &str); 1] = [("connection", "close")];

/// An error on its way to the client.
#[derive(Debug)]
pub struct Refusal(pub api::Error);

pub type Outcome<T> = Result<T, Refusal>;

impl From<api::Error> for Refusal {
    fn from(error: api::Error) -> Self {
        Self(error)
    }
}

/// For any reply but the one that was asked for.
impl From<Reply> for Refusal {
    fn from(reply: Reply) -> Self {
        Self(match reply {
            Reply::Refused(reason) => ErrorKind::Refused.because(reason),
            Reply::Unavailable(reason) => ErrorKind::Unavailable.because(reason),
            Reply::Withheld(obstacle, message) => {
                let reason = match obstacle {
                    Obstacle::NoQuorum => api::Reason::NoQuorum,
                    Obstacle::AwaitingSecondSite => api::Reason::AwaitingSecondSite,
                };
                api::Error { reason: Some(reason), ..ErrorKind::Unavailable.because(message) }
            }
            Reply::PartialList { lost, .. } => ErrorKind::Unavailable.because(format!(
                "the records of {} jobs are lost, among them {}. `?with_lost=true` lists the others, and names those apart. \
                 `gridwise recover` gives them up",
                lost.len(),
                lost[0]
            )),
            _ => ErrorKind::Unavailable.because("the peer answered another question"),
        })
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.kind as u16).unwrap_or(StatusCode::SERVICE_UNAVAILABLE);
        // RFC 9110 has these two say what would be taken.
        let advice = match self.0.kind {
            ErrorKind::Unauthorized => Some([(header::WWW_AUTHENTICATE, "Bearer realm=\"gridwise\"")]),
            ErrorKind::UnsupportedEncoding => Some([(header::ACCEPT_ENCODING, "zstd")]),
            _ => None,
        };
        // The extension is for the audit log.
        (status, advice, Extension(self.0.clone()), Json(self.0)).into_response()
    }
}

pub fn bad_input(fault: impl ToString) -> Refusal {
    Refusal(ErrorKind::BadInput.because(fault))
}
