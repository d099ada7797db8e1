//! What the library does for a fleet that sets `auto_init`, in one step and without its messages.

use viewsync_proto::FirstStart;

use super::World;

impl World {
    /// How this server's file lets a group start.
    pub(super) fn first_start(&self, server: usize, group: usize) -> FirstStart {
        if !self.layout.starts_by_itself {
            return FirstStart::WhenTold;
        }
        let mut neighbours = self.names(&Vec::from_iter(self.servers()));
        neighbours.retain(|it| self.file(server, group).is_none_or(|file| !file.lists(it)));
        FirstStart::ByItself { neighbours }
    }

    /// Permits a start, if the protocol asks for one and no server off the roster objects or is silent.
    pub(super) fn call_the_roll(&mut self, server: usize, group: usize) {
        let app = self.app(server, group).filter(|_| self.layout.starts_by_itself);
        let Some(id) = app.map(|app| app.group) else { return };
        let now = self.now();
        let clock = self.process(server).clock(now);
        let Some(question) = self.process(server).node.start_question(clock, id) else { return };
        let agrees = |other| self.lets_it_start(self.server_named(other), server, group);
        if question.neighbours.iter().all(agrees) {
            self.process(server).node.permit_start(clock, id, question);
            self.touched(server);
        }
    }

    fn lets_it_start(&self, other: usize, asker: usize, group: usize) -> bool {
        let noted = self.note(asker, group).legible().map(|own| &*own.configuration);
        let mut own = noted.into_iter().chain(noted.and(self.file(asker, group)));
        let (note, name) = (self.note(other, group), &self.servers[other].name);
        let has_no_part = match note.legible() {
            Some(note) => own.any(|own| own.roster == note.configuration.roster),
            None => note.is_blank() && self.file(other, group).is_none_or(|it| !it.lists(name)),
        };
        let is_heard =
            [(asker, other), (other, asker)].map(|(a, b)| self.network.path(a, b).passes());
        has_no_part && self.is_running(other) && is_heard == [true; 2]
    }
}
