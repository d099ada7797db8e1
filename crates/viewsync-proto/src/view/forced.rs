//! What a view carries of the `force` orders behind it, so that a false one is noticed.
//!
//! An order says that some servers will never be back with their state. If one is, the group has had
//! two histories, and whichever side the other then followed would be overwritten without a word.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::{Epoch, Member, View};
use crate::configuration::MAX_MEMBERS;
use crate::name::Name;

/// Older orders are forgotten. An absent server that is still on the roster is named again by each later one.
const MOST_ORDERS: usize = 8;

/// What `force` has left in a chain of views.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Forced {
    /// Whether an operator forced this epoch on with its founder as the only server left.
    #[n(0)]
    pub sole_survivor: bool,
    /// Each order that has a mark or called somebody gone, by the epoch that it began, with those of them that have
    /// not been admitted since. An order with none left still shows which side of it a view is on.
    #[n(1)]
    orders: Vec<(Epoch, Vec<Name>)>,
}

impl Forced {
    /// For a new epoch's first view. `earlier` are its participants' views, `noted` are orders that only a note
    /// may tell of, `present` are those of the participants that are on its roster, and `own_order` is its epoch,
    /// with those that it calls gone.
    pub fn inherit<'a>(
        earlier: impl Iterator<Item = &'a View>,
        noted: Vec<Epoch>,
        present: &BTreeSet<&Name>,
        own_order: Option<(Epoch, Vec<Name>)>,
        sole_survivor: bool,
    ) -> Option<Arc<Forced>> {
        let mut orders = BTreeMap::<Epoch, Vec<Name>>::new();
        for (began, names) in earlier.flat_map(View::orders) {
            // A server that any of the views has admitted is no longer gone.
            let still_gone = orders.entry(*began).or_insert_with(|| names.clone());
            still_gone.retain(|it| names.contains(it) && !present.contains(it));
        }
        noted.into_iter().for_each(|began| _ = orders.entry(began).or_default());
        let mut orders = Vec::from_iter(orders);
        if let Some((epoch, gone)) = own_order {
            orders.push((epoch, gone.into_iter().take(MAX_MEMBERS).collect()));
        }
        orders.drain(..orders.len().saturating_sub(MOST_ORDERS));
        (sole_survivor || !orders.is_empty()).then(|| Arc::new(Forced { sole_survivor, orders }))
    }

    /// For the next view, which has these members.
    pub fn admit(&self, members: &[Member]) -> Arc<Forced> {
        let mut next = self.clone();
        for (_, gone) in &mut next.orders {
            gone.retain(|server| members.iter().all(|member| member.server != *server));
        }
        Arc::new(next)
    }

    pub fn is_well_formed(&self) -> bool {
        self.orders.len() <= MOST_ORDERS && self.orders.iter().all(|it| it.1.len() <= MAX_MEMBERS)
    }
}

impl View {
    /// The servers that an operator called gone when forcing the group, and that have not been admitted since.
    pub fn called_gone(&self) -> impl Iterator<Item = &Name> {
        self.orders().flat_map(|(_, gone)| gone)
    }

    /// Those of them that `server` is to keep calling. They are off the roster, so if they are a second primary
    /// nobody else would meet them. One caller is enough, since most are dead.
    pub(crate) fn gone_called_by(&self, server: &Name) -> impl Iterator<Item = &Name> + use<'_> {
        let is_first = self.members[0].server == *server;
        self.called_gone().filter(move |it| is_first && !self.configuration.lists(it))
    }

    /// Whether an order behind this view called that server gone, and is not behind the server's own
    /// view too. Any state that it has is then one that this side has gone on without.
    pub fn has_left_behind(&self, server: &Name, theirs: Option<&View>) -> bool {
        let is_shared = |order| theirs.into_iter().flat_map(View::orders).any(|it| it.0 == order);
        self.orders().any(|(order, gone)| gone.contains(server) && !is_shared(*order))
    }

    /// Whether that is so of any member of the other view.
    pub fn has_left_behind_members_of(&self, other: &View) -> bool {
        other.members.iter().any(|it| self.has_left_behind(&it.server, Some(other)))
    }

    /// The [marks](crate::Plan::mark) of the orders behind this view.
    pub(crate) fn marks(&self) -> impl Iterator<Item = u64> {
        self.ordered_epochs().map(|epoch| epoch.nonce)
    }

    /// The epochs that those orders began.
    pub(crate) fn ordered_epochs(&self) -> impl Iterator<Item = Epoch> {
        self.orders().map(|(epoch, _)| *epoch)
    }

    pub(crate) fn has_sole_survivor(&self) -> bool {
        self.forced.as_ref().is_some_and(|forced| forced.sole_survivor)
    }

    fn orders(&self) -> impl Iterator<Item = &(Epoch, Vec<Name>)> {
        self.forced.iter().flat_map(|forced| &forced.orders)
    }
}
