//! A queue in which clients take turns, so that none waits for all that another has queued.

use std::collections::VecDeque;

/// The client that stands for the store's own work, which is the commit path.
const OWN: usize = 0;

pub(super) struct Turns<T>(VecDeque<Entry<T>>);

struct Entry<T> {
    /// It never falls from one entry to the next.
    turn: u64,
    client: usize,
    item: T,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Turns<T> {
    /// A client has one item in each turn, and the store any number. Nothing joins the turn that is
    /// under way, so each turn ends.
    pub fn push(&mut self, client: usize, item: T) {
        let its_last = self.0.iter().rfind(|it| it.client == client && client != OWN);
        let turn = its_last.or(self.0.front()).map_or(0, |it| it.turn + 1);
        let place = self.0.partition_point(|it| it.turn <= turn);
        self.0.insert(place, Entry { turn, client, item });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&T) -> bool) {
        self.0.retain(|it| is_wanted(&it.item));
    }

    pub fn take_while(&mut self, mut fits: impl FnMut(&T) -> bool) -> Vec<T> {
        let count = self.0.iter().take_while(|it| fits(&it.item)).count();
        self.0.drain(..count).map(|it| it.item).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next(queue: &mut Turns<usize>) -> usize {
        let mut is_first = true;
        queue.take_while(|_| std::mem::take(&mut is_first))[0]
    }

    #[test]
    fn the_commit_path_has_all_its_items_in_the_next_turn() {
        let mut queue = Turns::default();
        [1, 1, 1, OWN, OWN, OWN].into_iter().for_each(|client| queue.push(client, client));
        assert_eq!(queue.take_while(|_| true), [1, 1, OWN, OWN, OWN, 1]);
    }

    #[test]
    fn those_that_keep_coming_back_do_not_starve_a_client_with_a_backlog() {
        let mut queue = Turns::default();
        [1; 10].into_iter().chain([OWN, 2, 3]).for_each(|client| queue.push(client, client));
        for _ in 0..4 * 10 {
            match next(&mut queue) {
                1 => {}
                other => queue.push(other, other),
            }
        }
        assert!(!queue.take_while(|_| true).contains(&1));
    }
}
