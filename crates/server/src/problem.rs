//! Failures as [problem details](https://www.rfc-editor.org/rfc/rfc9457), with the status that tells a client
//! whether anything changed and whether to try again.

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hexad_model::{Error, REFUSED_HEADER};
use serde::Serialize;
use serde_json::Value;

/// A parser's complaint can quote a whole request.
const DETAIL_BYTES_MAX: usize = 4096;

#[derive(Debug, Clone)]
pub struct Problem {
    pub status: StatusCode,
    pub detail: String,
    /// The line and column of a syntax error.
    position: Option<(u64, u64)>,
    /// An object with further members of the body.
    members: Option<Box<Value>>,
    /// HTML that is sent in place of the details.
    page: Option<&'static str>,
}

impl Problem {
    /// Whether it is a refusal that does not ask for a repeat.
    pub(crate) fn is_final(&self) -> bool {
        self.status.is_client_error()
            && !matches!(
                self.status,
                StatusCode::UNAUTHORIZED | StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS
            )
    }

    pub fn new(status: StatusCode, detail: impl Into<String>) -> Self {
        let mut detail = detail.into();
        detail.truncate(detail.floor_char_boundary(DETAIL_BYTES_MAX));
        Self { status, detail, position: None, members: None, page: None }
    }

    pub fn with_members(self, members: Option<Value>) -> Self {
        Self { members: members.map(Box::new), ..self }
    }

    pub(crate) fn shown_as(self, page: Option<&'static str>) -> Self {
        Self { page, ..self }
    }

    pub fn bad_request(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, detail)
    }

    pub fn panicked() -> Self {
        Self::new(
            StatusCode::INTERNAL_SERVER_ERROR,
            "the request met a bug in hexad; the node's log has the place",
        )
    }

    /// The response's body.
    pub(crate) fn to_json(&self) -> String {
        #[derive(Serialize)]
        struct Details<'a> {
            r#type: &'a str,
            title: Option<&'a str>,
            status: u16,
            detail: &'a str,
            #[serde(skip_serializing_if = "Option::is_none")]
            line: Option<u64>,
            #[serde(skip_serializing_if = "Option::is_none")]
            column: Option<u64>,
            #[serde(flatten)]
            members: Option<&'a Value>,
        }
        let (title, (line, column)) = (self.status.canonical_reason(), self.position.unzip());
        let details = Details {
            r#type: "about:blank",
            title,
            status: self.status.as_u16(),
            detail: &self.detail,
            line,
            column,
            members: self.members.as_deref(),
        };
        serde_json::to_string(&details).expect("it is plain data") + "\n"
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let status = match &error {
            Error::Syntax { .. } | Error::Invalid(_) | Error::Capped(_) => StatusCode::BAD_REQUEST,
            Error::Forbidden(_) => StatusCode::FORBIDDEN,
            Error::Gone(_) => StatusCode::GONE,
            Error::Conflict(_) => StatusCode::CONFLICT,
            Error::PreconditionFailed => StatusCode::PRECONDITION_FAILED,
            Error::OverBudget(_) | Error::Crowded(_) | Error::KeyReused { .. } => {
                StatusCode::UNPROCESSABLE_ENTITY
            }
            Error::Overloaded(_) | Error::Exhausted(_) => StatusCode::TOO_MANY_REQUESTS,
            Error::Unreachable { .. }
            | Error::Unavailable(_)
            | Error::LogUnanswered(_)
            | Error::Corrupt(_)
            | Error::UnknownFormat(_)
            | Error::Disk(_) => StatusCode::SERVICE_UNAVAILABLE,
            Error::Timeout(_) => StatusCode::GATEWAY_TIMEOUT,
            Error::Internal(_) => StatusCode::INTERNAL_SERVER_ERROR,
        };
        let position =
            if let Error::Syntax { line, column, .. } = error { Some((line, column)) } else { None };
        Self { position, ..Self::new(status, error.to_string()) }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        if self.status == StatusCode::INTERNAL_SERVER_ERROR {
            tracing::error!(detail = self.detail, "a request met a bug");
        }
        let (content_type, body) = match self.page {
            Some(page) => ("text/html; charset=utf-8", page.to_owned()),
            None => ("application/problem+json", self.to_json()),
        };
        let mut response = (self.status, [(header::CONTENT_TYPE, content_type)], body).into_response();
        if self.status.is_client_error() || self.status == StatusCode::SERVICE_UNAVAILABLE {
            response.headers_mut().insert(REFUSED_HEADER, HeaderValue::from_static("nothing-changed"));
        }
        let (name, value) = match self.status {
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => (header::RETRY_AFTER, "1"),
            // Basic, because older clients send nothing until they are challenged with it.
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Basic realm=\"hexad\""),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}
