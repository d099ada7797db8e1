//! The one container: a B-tree that counts its items and is copied on write.
//!
//! A clone costs nothing, and a later change copies only the nodes on its path. Nothing is ever rehashed,
//! so no change takes long. Items are addressed by rank. Each has a number, its *order*, and a caller
//! that keeps those ascending can also search.

use std::cmp::Ordering;
use std::hint::black_box;

use ecow::EcoVec;
use smallvec::SmallVec;

use super::sweep::{Block, Sweep};

/// How many keys are best prefetched at once.
pub const PREFETCH_BATCH: usize = 64;

/// A node is split when it reaches this width, and so never allocates for more.
const FULL: usize = 32;
/// A narrower node is merged with its neighbour.
const SPARSE: usize = FULL / 3;

#[derive(Clone)]
pub struct Tree<T> {
    /// The order of the first item, so that a search need not visit the nodes that it passes over.
    first: u64,
    len: usize,
    node: Node<T>,
}

/// Some consecutive items, each with its order.
pub type Leaf<T> = EcoVec<(u64, T)>;

#[derive(Clone)]
enum Node<T> {
    Leaf(Leaf<T>),
    Branch(EcoVec<Tree<T>>),
}

impl<T> Default for Tree<T> {
    fn default() -> Self {
        Tree { first: 0, len: 0, node: Node::Leaf(EcoVec::new()) }
    }
}

impl<T: Clone> Tree<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn first_order(&self) -> Option<u64> {
        (self.len > 0).then_some(self.first)
    }

    pub fn get(&self, rank: usize) -> &T {
        let (leaf, at) = self.leaf(rank);
        &leaf[at].1
    }

    pub fn get_mut(&mut self, rank: usize) -> &mut T {
        match &mut self.node {
            Node::Leaf(items) => &mut items.make_mut()[rank].1,
            Node::Branch(children) => {
                let (at, rank) = locate(children, rank);
                children.make_mut()[at].get_mut(rank)
            }
        }
    }

    /// How many items have a lower order, or have this one and are `before`.
    pub fn rank(&self, order: u64, before: impl Fn(&T) -> bool) -> usize {
        self.seek(order, before).0
    }

    /// The item of this order that compares as equal, with its rank; or the rank that it would have.
    pub fn find(&self, order: u64, compare: impl Fn(&T) -> Ordering) -> Result<(usize, &T), usize> {
        match self.seek(order, |item| compare(item).is_le()) {
            (rank, Some((its, item))) if *its == order && compare(item).is_eq() => {
                Ok((rank - 1, item))
            }
            (rank, _) => Err(rank),
        }
    }

    /// As [`Tree::rank`], with the last item that was counted.
    fn seek(&self, order: u64, before: impl Fn(&T) -> bool) -> (usize, Option<&(u64, T)>) {
        let (mut tree, mut rank) = (self, 0);
        loop {
            // Orders are scanned, since the processor then fetches a cold node's lines side by side.
            // Ties are bisected, since each comparison follows a pointer.
            match &tree.node {
                Node::Branch(children) => {
                    let lower = children.iter().take_while(|it| it.first < order).count();
                    let tied = children[lower..].iter().take_while(|it| it.first == order).count();
                    let passed =
                        lower + children[lower..][..tied].partition_point(|it| before(it.get(0)));
                    let at = passed.saturating_sub(1);
                    rank += children[..at].iter().map(|it| it.len).sum::<usize>();
                    tree = &children[at];
                }
                Node::Leaf(items) => {
                    let lower = items.iter().take_while(|it| it.0 < order).count();
                    let tied = items[lower..].iter().take_while(|it| it.0 == order).count();
                    let passed = lower + items[lower..][..tied].partition_point(|it| before(&it.1));
                    return (rank + passed, items[..passed].last());
                }
            }
        }
    }

    /// Brings the paths to these orders into the processor's cache, and gives an item of each order that has one.
    /// One search waits for memory at every level. Here all of them wait together.
    pub fn prefetch(&self, orders: impl Iterator<Item = u64>) -> impl Iterator<Item = &T> {
        let mut paths =
            SmallVec::<[_; PREFETCH_BATCH]>::from_iter(orders.map(|order| (order, self)));
        while paths.first().is_some_and(|(_, tree)| matches!(tree.node, Node::Branch(_))) {
            for (order, tree) in &mut paths {
                if let Node::Branch(children) = &tree.node {
                    *tree =
                        &children[children[1..].iter().take_while(|it| it.first <= *order).count()];
                }
            }
            black_box(paths.iter().fold(0, |all, (_, tree)| all ^ tree.touch()));
        }
        paths
            .into_iter()
            .filter_map(|(order, tree)| Some(&tree.leaf(0).0.iter().find(|it| it.0 == order)?.1))
    }

    /// Reads something from each of the node's cache lines.
    fn touch(&self) -> u64 {
        match &self.node {
            Node::Leaf(items) => {
                items.rchunks(4).fold(items.capacity() as u64, |all, it| all ^ it[it.len() - 1].0)
            }
            Node::Branch(children) => children.iter().fold(0, |all, it| all ^ it.first),
        }
    }

    pub fn insert(&mut self, rank: usize, order: u64, item: T) {
        if let Some(right) = self.insert_below(rank, order, item) {
            *self = Tree::of(Node::Branch([std::mem::take(self), right].into()));
        }
    }

    fn insert_below(&mut self, rank: usize, order: u64, item: T) -> Option<Tree<T>> {
        self.len += 1;
        if rank == 0 {
            self.first = order;
        }
        match &mut self.node {
            Node::Leaf(items) => items.insert(rank, (order, item)),
            Node::Branch(children) => {
                let (at, rank) = locate(children, rank);
                let right = children.make_mut()[at].insert_below(rank, order, item)?;
                children.insert(at + 1, right);
            }
        }
        self.split_if_full()
    }

    pub fn remove(&mut self, rank: usize) -> T {
        self.take_from_leaf(rank, |items, at| items.remove(at).1)
    }

    /// Gives them in order. It descends once for each leaf.
    pub fn remove_run(&mut self, rank: usize, count: usize) -> Vec<T> {
        let mut run = Vec::with_capacity(count);
        while run.len() < count {
            self.take_from_leaf(rank, |items, at| {
                let (start, taken) = (run.len(), (count - run.len()).min(items.len() - at));
                items.make_mut()[at..].rotate_left(taken);
                run.extend((0..taken).filter_map(|_| Some(items.pop()?.1)));
                run[start..].reverse();
            });
        }
        run
    }

    /// `take` is given the leaf that has this rank, and the place in it.
    fn take_from_leaf<R>(&mut self, rank: usize, take: impl FnOnce(&mut Leaf<T>, usize) -> R) -> R {
        match &mut self.node {
            Node::Leaf(items) => {
                let item = take(items, rank);
                self.len = items.len();
                // Nothing counts this room against the limit on memory.
                if items.capacity() > 4 * items.len().max(1) {
                    *items = items.as_slice().into();
                }
                self.first = items.first().map_or(0, |it| it.0);
                item
            }
            Node::Branch(children) => {
                let (at, rank) = locate(children, rank);
                let child = &mut children.make_mut()[at];
                let (before, item) = (child.len, child.take_from_leaf(rank, take));
                self.len -= before - child.len;
                if children[at].width() < SPARSE {
                    let left = at.saturating_sub(1);
                    let right = children.remove(left + 1);
                    if let Some(right) = children.make_mut()[left].absorb(right) {
                        children.insert(left + 1, right);
                    }
                }
                self.first = children[0].first;
                // Only the root can become so narrow.
                if children.len() == 1 {
                    *self = children.remove(0);
                }
                item
            }
        }
    }

    fn absorb(&mut self, right: Tree<T>) -> Option<Tree<T>> {
        self.first = self.first_order().unwrap_or(right.first);
        self.len += right.len;
        match (&mut self.node, right.node) {
            (Node::Leaf(items), Node::Leaf(more)) => items.extend(more),
            (Node::Branch(children), Node::Branch(more)) => children.extend(more),
            _ => unreachable!("all leaves are at one depth"),
        }
        self.split_if_full()
    }

    fn split_if_full(&mut self) -> Option<Tree<T>> {
        if self.width() < FULL {
            return None;
        }
        let right = Tree::of(match &mut self.node {
            Node::Leaf(items) => Node::Leaf(take_half(items)),
            Node::Branch(children) => Node::Branch(take_half(children)),
        });
        self.len -= right.len;
        Some(right)
    }

    fn of(node: Node<T>) -> Tree<T> {
        let (first, len) = match &node {
            Node::Leaf(items) => (items[0].0, items.len()),
            Node::Branch(children) => (children[0].first, children.iter().map(|it| it.len).sum()),
        };
        Tree { first, len, node }
    }

    fn width(&self) -> usize {
        match &self.node {
            Node::Leaf(items) => items.len(),
            Node::Branch(children) => children.len(),
        }
    }

    fn leaf(&self, rank: usize) -> (&[(u64, T)], usize) {
        match &self.node {
            Node::Leaf(items) => (items, rank),
            Node::Branch(children) => {
                let (at, rank) = locate(children, rank);
                children[at].leaf(rank)
            }
        }
    }

    /// The items of these ranks, each with its order. A rank near the one before needs no search.
    pub fn range(
        &self,
        ranks: impl ExactSizeIterator<Item = usize>,
    ) -> impl ExactSizeIterator<Item = &(u64, T)> {
        let (mut leaf, mut start): (&[(u64, T)], usize) = (&[], 0);
        ranks.map(move |rank| {
            if !(start..start + leaf.len()).contains(&rank) {
                let (found, at) = self.leaf(rank);
                (leaf, start) = (found, rank - at);
            }
            &leaf[rank - start]
        })
    }
}

impl<T: Clone> Tree<T> {
    /// Visits at least one item from `rank` on, if there is one, and leaves that after the last. `visit` gives an
    /// item's replacement, if any of it has moved. Likewise, this gives the tree's.
    pub(super) fn swept(
        &self,
        rank: &mut usize,
        sweep: &mut Sweep,
        visit: &mut impl FnMut(&T, &mut Sweep) -> Option<T>,
    ) -> Option<Tree<T>> {
        if *rank >= self.len {
            return None;
        }
        let node = match &self.node {
            Node::Leaf(items) => {
                let mut copy = (*rank == 0).then(|| moved_if_asked(items, sweep)).flatten();
                loop {
                    if let Some(new) = visit(&items[*rank].1, sweep) {
                        copy.get_or_insert_with(|| moved(items, sweep)).make_mut()[*rank].1 = new;
                    }
                    *rank += 1;
                    if *rank == self.len || sweep.is_spent() {
                        break Node::Leaf(copy?);
                    }
                }
            }
            Node::Branch(children) => {
                let mut copy = (*rank == 0).then(|| moved_if_asked(children, sweep)).flatten();
                loop {
                    let (at, mut within) = locate(children, *rank);
                    let start = *rank - within;
                    if let Some(new) = children[at].swept(&mut within, sweep, visit) {
                        copy.get_or_insert_with(|| moved(children, sweep)).make_mut()[at] = new;
                    }
                    *rank = start + within;
                    if *rank == self.len || sweep.is_spent() {
                        break Node::Branch(copy?);
                    }
                }
            }
        };
        Some(Tree { node, ..*self })
    }

    /// Likewise, for a tree whose items have no allocations, or are swept elsewhere.
    pub(super) fn swept_nodes(&self, rank: &mut usize, sweep: &mut Sweep) -> Option<Tree<T>> {
        self.swept(rank, sweep, &mut |_, sweep| {
            sweep.pass();
            None
        })
    }
}

fn block<T>(node: &EcoVec<T>) -> Block {
    // Before its items are a count of references and the capacity.
    let spare_bytes = (node.capacity() - node.len()) * size_of::<T>() + 2 * size_of::<usize>();
    Block::around(node.as_slice(), spare_bytes)
}

fn moved_if_asked<T: Clone>(node: &EcoVec<T>, sweep: &mut Sweep) -> Option<EcoVec<T>> {
    sweep.should_move(block(node)).then(|| moved(node, sweep))
}

fn moved<T: Clone>(node: &EcoVec<T>, sweep: &mut Sweep) -> EcoVec<T> {
    let mut copy = EcoVec::with_capacity(node.capacity());
    copy.extend_from_slice(node);
    sweep.note_move(block(node), block(&copy));
    copy
}

impl<T: Clone + Send + Sync + 'static> Tree<T> {
    /// Every leaf. It lets go of each node as it passes it.
    pub fn into_leaves(self) -> Box<dyn Iterator<Item = Leaf<T>> + Send> {
        match self.node {
            Node::Leaf(items) => Box::new([items].into_iter()),
            Node::Branch(children) => Box::new(children.into_iter().flat_map(Tree::into_leaves)),
        }
    }

    /// Every item, likewise.
    pub fn into_items(self) -> Box<dyn Iterator<Item = T> + Send> {
        Box::new(self.into_leaves().flatten().map(|(_, item)| item))
    }
}

/// The child that has this rank, and the rank within it. The rank after the last is the last child's.
fn locate<T>(children: &[Tree<T>], mut rank: usize) -> (usize, usize) {
    let mut at = 0;
    while at + 1 < children.len() && rank >= children[at].len {
        rank -= children[at].len;
        at += 1;
    }
    (at, rank)
}

fn take_half<T: Clone>(all: &mut EcoVec<T>) -> EcoVec<T> {
    let mut half = EcoVec::with_capacity(FULL);
    half.extend((0..all.len() / 2).filter_map(|_| all.pop()));
    half.make_mut().reverse();
    half
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tree_that_has_shrunk_gives_up_its_room() {
        let mut tree = Tree::default();
        (0..100).for_each(|rank| tree.insert(rank, 0, rank));
        (1..100).for_each(|_| _ = tree.remove(0));
        assert!(matches!(tree.node, Node::Leaf(items) if items.capacity() <= 4));
    }

    #[test]
    fn it_behaves_as_a_sorted_vector_and_clones_do_not_see_later_changes() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut tree, mut model) = (Tree::<u32>::default(), Vec::<(u64, u32)>::new());
        let mut clones = Vec::new();
        for step in 0..100_000 {
            // Hundreds of items share each order, so ties span nodes.
            let item = random.u32(..30_000);
            let order = u64::from(item / 700);
            let found = tree.find(order, |it| it.cmp(&item)).map(|(rank, _)| rank);
            assert_eq!(found, model.binary_search(&(order, item)));
            match found {
                Ok(rank) => assert_eq!(tree.remove(rank), model.remove(rank).1),
                Err(rank) => {
                    tree.insert(rank, order, item);
                    model.insert(rank, (order, item));
                }
            }
            if step % 9_000 == 0 {
                clones.push((tree.clone(), model.clone()));
            }
        }
        while !model.is_empty() {
            let rank = random.usize(..model.len()) * random.usize(..2);
            let count = random.usize(1..80).min(model.len() - rank);
            assert!(
                model.drain(rank..rank + count).map(|it| it.1).eq(tree.remove_run(rank, count))
            );
            assert!(tree.range(0..tree.len()).eq(&model));
            assert_eq!(tree.first_order(), model.first().map(|it| it.0));
            assert_eq!(tree.rank(30, |_| false), model.partition_point(|it| it.0 < 30));
        }
        for (tree, then) in clones {
            assert!(tree.range(then.len() / 3..tree.len()).eq(&then[then.len() / 3..]));
            assert!(tree.into_items().eq(then.iter().map(|it| it.1)));
        }
    }
}
