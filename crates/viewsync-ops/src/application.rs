//! An application's say in what operators do to its server.

use std::fmt;

use viewsync::{Fleet, Name, Server};

/// Lets an application add to a fleet file, or refuse it, and refuse the first start of a group.
///
/// Its methods are called on the operator thread, and also for dry runs such as `viewsync check`.
/// So they must be quick, and must change nothing. A refusal is shown to the operator as it is, and
/// should say what to do instead.
pub trait Application: Send + Sync + 'static {
    /// Turns a fleet file into the fleet that the server is given. `running` is `None` when the
    /// server is starting. The same file must give the same fleet at every server.
    fn prepare(&self, file: Fleet, running: Option<&Server>) -> Result<Fleet, String> {
        let _ = running;
        Ok(file)
    }

    /// Whether this group may start for the first time. `viewsync init` asks every server, on the
    /// group's roster or not, and one refusal is enough. `fleet` is the operator's, once prepared.
    fn allow_init(&self, group: &Name, fleet: &Fleet, server: &Server) -> Result<(), String> {
        let _ = (group, fleet, server);
        Ok(())
    }
}

/// An application that takes every file as it is.
impl Application for () {}

impl fmt::Debug for dyn Application {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Application")
    }
}
