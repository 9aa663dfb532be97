//! The workbench at `/`: our files from `../workbench`, and YASGUI's, which `build.rs` finds, all built into
//! the binary. They load nothing from elsewhere, and the policy below has the browser hold them to it. They
//! hold no data, so they need no token.

use std::sync::Arc;

use axum::Router;
use axum::http::header;
use axum::routing::get;

use crate::Server;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const STYLE: &str = "text/css; charset=utf-8";
const FILES: [(&str, &str, &str); 26] = [
    ("/", "text/html; charset=utf-8", include_str!("../workbench/index.html")),
    ("/workbench/style.css", STYLE, include_str!("../workbench/style.css")),
    ("/workbench/main.js", SCRIPT, include_str!("../workbench/main.js")),
    ("/workbench/page.js", SCRIPT, include_str!("../workbench/page.js")),
    ("/workbench/query.js", SCRIPT, include_str!("../workbench/query.js")),
    ("/workbench/vocabulary.js", SCRIPT, include_str!("../workbench/vocabulary.js")),
    ("/workbench/completion.js", SCRIPT, include_str!("../workbench/completion.js")),
    ("/workbench/cells.js", SCRIPT, include_str!("../workbench/cells.js")),
    ("/workbench/keys.js", SCRIPT, include_str!("../workbench/keys.js")),
    ("/workbench/plan.js", SCRIPT, include_str!("../workbench/plan.js")),
    ("/workbench/cluster.js", SCRIPT, include_str!("../workbench/cluster.js")),
    ("/workbench/answer.js", SCRIPT, include_str!("../workbench/answer.js")),
    ("/workbench/long-answer.js", SCRIPT, include_str!("../workbench/long-answer.js")),
    ("/workbench/rows-worker.js", SCRIPT, include_str!("../workbench/rows-worker.js")),
    ("/workbench/browse.js", SCRIPT, include_str!("../workbench/browse.js")),
    ("/workbench/drafts.js", SCRIPT, include_str!("../workbench/drafts.js")),
    ("/workbench/labels.js", SCRIPT, include_str!("../workbench/labels.js")),
    ("/workbench/reading.js", SCRIPT, include_str!("../workbench/reading.js")),
    ("/workbench/settings.js", SCRIPT, include_str!("../workbench/settings.js")),
    ("/workbench/names.js", SCRIPT, include_str!("../workbench/names.js")),
    ("/workbench/order.js", SCRIPT, include_str!("../workbench/order.js")),
    ("/workbench/sharing.js", SCRIPT, include_str!("../workbench/sharing.js")),
    ("/workbench/table.js", SCRIPT, include_str!("../workbench/table.js")),
    ("/workbench/yasgui.min.js", SCRIPT, include_str!(concat!(env!("YASGUI_DIR"), "/yasgui.min.js"))),
    ("/workbench/yasgui.min.css", STYLE, include_str!(concat!(env!("YASGUI_DIR"), "/yasgui.min.css"))),
    (
        "/workbench/yasgui.min.js.LICENSE.txt",
        "text/plain; charset=utf-8",
        include_str!(concat!(env!("YASGUI_DIR"), "/yasgui.min.js.LICENSE.txt")),
    ),
];
/// YASGUI's table writes styles of its own.
const POLICY: &str =
    "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data:; frame-ancestors 'none'";

pub fn routes() -> Router<Arc<Server>> {
    FILES.into_iter().fold(Router::new(), |routes, (path, content_type, text)| {
        let headers = [(header::CONTENT_TYPE, content_type), (header::CONTENT_SECURITY_POLICY, POLICY)];
        routes.route(path, get(move || std::future::ready((headers.clone(), text))))
    })
}

pub fn has_file(path: &str) -> bool {
    FILES.iter().any(|file| file.0 == path)
}
