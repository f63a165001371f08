//! Chooses the hosts of [posts](stepwise_program::MachineId::post).

use std::collections::BTreeMap;

use stepwise_graph::TaskKind;
use stepwise_program::{Backup, Cover, MachineId};

use super::parts::Parts;
use super::peers::Peers;
use crate::{Cluster, Costs};

/// Each post's home, and then its spare. The spares are the steadiest machines that are no homes, and the least steady home has the best
/// of its siblings. Those that are to be `kept` stay.
pub(crate) fn choose_spares(
    cover: Cover,
    (Parts(parts), peers, kept): (&Parts, &Peers, &[Backup]),
    cluster: &Cluster,
    costs: &Costs,
) -> Vec<Backup> {
    let unsteadiness = |machine: &MachineId| costs.unsteadiness(machine.home()).to_bits();
    let computes = |machine: &MachineId| {
        cluster.tasks.iter().any(|task| task.id.machine == *machine && task.spec.kind == TaskKind::Compute)
    };
    let (mut posts, mut spares): (Vec<_>, Vec<_>) = parts.keys().copied().partition(|it| it.is_post());
    posts.sort_by_key(unsteadiness);
    spares.extend(posts.iter().map(|post| post.home()).filter(|home| !parts.contains_key(home)));
    spares.retain(computes);
    spares.sort_by_key(unsteadiness);
    let former = |post: MachineId| {
        let is_its = |it: &&Backup| it.part == post && it.host != post.home() && spares.contains(&it.host);
        kept.iter().find(is_its).map(|it| it.host)
    };
    let mut guests = BTreeMap::<MachineId, usize>::new();
    posts.iter().filter_map(|&post| former(post)).for_each(|host| *guests.entry(host).or_default() += 1);
    let mut backups = Vec::new();
    for &part in posts.iter().rev() {
        let rank = |it: &MachineId| {
            (guests.get(it).copied(), costs.measure(*it).is_late(), parts.contains_key(&it.post()))
        };
        let others = spares.iter().copied().filter(|&spare| spare != part.home());
        let best = others.clone().map(|it| rank(&it)).min();
        let best = Vec::from_iter(others.filter(|it| Some(rank(it)) == best));
        let spare = former(part).or_else(|| {
            let nearest = *peers.nearest_first(part.home(), &best).first()?;
            *guests.entry(nearest).or_default() += 1;
            Some(nearest)
        });
        backups.push(Backup { part, host: part.home(), is_always_awake: false });
        backups.extend(spare.map(|host| Backup { part, host, is_always_awake: cover == Cover::Pairs }));
    }
    backups.sort_by_key(|backup| backup.part);
    backups
}
