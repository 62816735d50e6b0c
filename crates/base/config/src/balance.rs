//! Spreads shards evenly over nodes, and moves few of them when the nodes change.

use std::collections::VecDeque;

use crate::placement::Followers;

pub(crate) fn assign_round_robin(
    shard_count: usize,
    names: &[&str],
    copy_count: usize,
) -> Followers {
    let list_followers = |shard| {
        let followers = names.iter().cycle().skip(shard);
        let followers = followers.take(names.len().min(copy_count));
        followers.map(ToString::to_string).collect()
    };
    (0..shard_count).map(list_followers).collect()
}

/// Forms groups of at least `group_size` nodes. Each shard's follower at index `i` is in group `i`.
pub(crate) fn assign_groups(shard_count: usize, names: &[&str], group_size: usize) -> Followers {
    let group_count = (names.len() / group_size).max(1).min(names.len());
    let find_follower = |shard: usize, group: usize| {
        let mut members = names.iter().skip(group).step_by(group_count).cycle();
        members.nth(shard).map(ToString::to_string)
    };
    let list_followers =
        |shard| (0..group_count).filter_map(move |group| find_follower(shard, group));
    (0..shard_count)
        .map(|shard| list_followers(shard).collect())
        .collect()
}

/// Returns up to `copy_count` followers among `names` for each shard. The numbers of shards that
/// two nodes follow differ by at most one, and so do the numbers for which they are preferred.
///
/// `zones` has an element for each name. If they differ, no shard has several followers that are all
/// in one zone, even where that makes the load uneven.
pub(crate) fn rebalance_followers(
    previous: &[Vec<String>],
    names: &[&str],
    zones: &[Option<&str>],
    copy_count: usize,
) -> Followers {
    let find_index = |name: &String| names.iter().position(|known| known == name);
    let zones = Zones::new(zones);
    let mut kept: Vec<Vec<usize>> = (previous.iter())
        .map(|followers| {
            followers
                .iter()
                .filter_map(find_index)
                .take(copy_count)
                .collect()
        })
        .collect();
    for followers in &mut kept {
        if followers.len() == copy_count && !zones.allow_followers(followers.iter().copied()) {
            followers.pop();
        }
    }
    let mut table = Table {
        zones,
        shards: kept.clone(),
        loads: vec![0; names.len()],
    };
    for &node in kept.iter().flatten() {
        table.loads[node] += 1;
    }
    table.fill_missing_followers(copy_count);
    while table.move_one_shard(&kept) {}
    while (0..names.len()).any(|node| table.shift_preference(node)) {}
    let get_name = |&node: &usize| names[node].to_owned();
    (table.shards.iter())
        .map(|followers| followers.iter().map(get_name).collect())
        .collect()
}

/// The zone of each node. It is empty if all nodes have the same one.
struct Zones<'a>(&'a [Option<&'a str>]);

impl<'a> Zones<'a> {
    fn new(zones: &'a [Option<&'a str>]) -> Zones<'a> {
        Zones(if zones.iter().all(|zone| *zone == zones[0]) {
            &[]
        } else {
            zones
        })
    }

    /// Returns false if there are several `followers`, all in one zone.
    fn allow_followers(&self, followers: impl Iterator<Item = usize>) -> bool {
        let mut zones = followers.map(|node| *self.0.get(node)?).peekable();
        let first_zone = zones.next().flatten();
        first_zone.is_none() || zones.peek().is_none() || zones.any(|zone| zone != first_zone)
    }
}

struct Table<'a> {
    zones: Zones<'a>,
    /// The indexes of each shard's followers.
    shards: Vec<Vec<usize>>,
    /// The number of shards that each node follows.
    loads: Vec<usize>,
}

impl Table<'_> {
    fn fill_missing_followers(&mut self, copy_count: usize) {
        for followers in &mut self.shards {
            while followers.len() < copy_count
                && let Some(node) = (0..self.loads.len())
                    .filter(|node| !followers.contains(node))
                    .filter(|&node| {
                        self.zones
                            .allow_followers(followers.iter().copied().chain([node]))
                    })
                    .min_by_key(|&node| self.loads[node])
            {
                followers.push(node);
                self.loads[node] += 1;
            }
        }
    }

    /// Moves a shard from the busiest node to the idlest, as far as the zones allow. Returns false if
    /// no move makes the load more even.
    fn move_one_shard(&mut self, kept: &[Vec<usize>]) -> bool {
        let mut nodes: Vec<usize> = (0..self.loads.len()).collect();
        nodes.sort_by_key(|&node| self.loads[node]);
        nodes.iter().rev().any(|&source| {
            (nodes.iter()).any(|&target| {
                self.loads[source] > self.loads[target] + 1 && self.move_shard(source, target, kept)
            })
        })
    }

    fn move_shard(&mut self, source: usize, target: usize, kept: &[Vec<usize>]) -> bool {
        let replace_source = |&node: &usize| if node == source { target } else { node };
        // A follower that has not loaded the shard moves at no cost. Otherwise the shard keeps
        // one of its followers if possible.
        let shard = (self.shards.iter_mut().zip(kept))
            .filter(|(followers, _)| followers.contains(&source) && !followers.contains(&target))
            .filter(|(followers, _)| {
                self.zones
                    .allow_followers(followers.iter().map(replace_source))
            })
            .min_by_key(|(followers, kept)| (kept.contains(&source), followers != kept));
        let Some((followers, _)) = shard else {
            return false;
        };
        for node in followers.iter_mut().filter(|node| **node == source) {
            *node = target;
        }
        self.loads[source] -= 1;
        self.loads[target] += 1;
        true
    }

    /// Swaps the followers along a chain of shards from `source` to a node that is preferred for
    /// at least two shards fewer. Returns false if there is no such chain.
    fn shift_preference(&mut self, source: usize) -> bool {
        let mut preferred_shards = vec![Vec::new(); self.loads.len()];
        for (shard, followers) in self.shards.iter().enumerate() {
            preferred_shards[followers[0]].push(shard);
        }
        let mut incoming_shards = vec![None; self.loads.len()];
        let mut queue = VecDeque::from([source]);
        while let Some(mut node) = queue.pop_front() {
            if preferred_shards[node].len() + 2 <= preferred_shards[source].len() {
                while let Some(shard) = incoming_shards[node] {
                    let followers: &mut Vec<usize> = &mut self.shards[shard];
                    let index = followers.iter().position(|&follower| follower == node);
                    node = followers[0];
                    followers.swap(0, index.expect("the node follows the shard"));
                }
                return true;
            }
            for &shard in &preferred_shards[node] {
                for &next in &self.shards[shard][1..] {
                    if next != source && incoming_shards[next].is_none() {
                        incoming_shards[next] = Some(shard);
                        queue.push_back(next);
                    }
                }
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::placement::FOLLOWERS_PER_SHARD;

    fn check_balance(table: &Followers, names: &[&str]) {
        for followers in table {
            assert_eq!(followers.len(), names.len().min(FOLLOWERS_PER_SHARD));
            assert!(followers.iter().all(|name| names.contains(&name.as_str())));
            assert_ne!(followers.first(), followers.get(1));
        }
        for rank_count in [1, FOLLOWERS_PER_SHARD] {
            let slots = table.iter().flat_map(|row| row.iter().take(rank_count));
            let loads =
                (names.iter()).map(|name| slots.clone().filter(|slot| slot == name).count());
            assert!(loads.clone().max().unwrap() <= loads.min().unwrap() + 1);
        }
    }

    #[test]
    fn one_changed_node_keeps_the_load_even_and_moves_about_its_share() {
        let mut random = StdRng::seed_from_u64(1);
        let all_names: Vec<String> = (0..24).map(|index| format!("node{index}")).collect();
        for shard_count in [1, 4, 7, 16, 64] {
            let mut names = vec![all_names[0].as_str()];
            let mut table = assign_round_robin(shard_count, &names, FOLLOWERS_PER_SHARD);
            for _ in 0..300 {
                let previous_count = names.len();
                let name = all_names[random.random_range(0..all_names.len())].as_str();
                match names.iter().position(|known| *known == name) {
                    Some(index) if names.len() > 1 => drop(names.remove(index)),
                    Some(_) => continue,
                    None => names.push(name),
                }
                let next = rebalance_followers(&table, &names, &[], FOLLOWERS_PER_SHARD);
                check_balance(&next, &names);
                assert_eq!(
                    rebalance_followers(&next, &names, &[], FOLLOWERS_PER_SHARD),
                    next
                );
                let moved_count: usize = (next.iter().zip(&table))
                    .map(|(new, old)| new.iter().filter(|name| !old.contains(name)).count())
                    .sum();
                let node_count = names.len().max(previous_count);
                let share = (FOLLOWERS_PER_SHARD * shard_count).div_ceil(node_count);
                assert!(
                    moved_count <= 2 * share,
                    "{moved_count} moves for a share of {share}"
                );
                if names.len() > previous_count {
                    assert!(moved_count <= share);
                }
                table = next;
            }
        }
    }

    #[test]
    fn followers_span_two_zones_and_nodes_of_one_zone_have_even_loads() {
        let mut random = StdRng::seed_from_u64(1);
        let all_names: Vec<String> = (0..12).map(|index| format!("node{index}")).collect();
        for copy_count in [2, 5] {
            let mut table = assign_round_robin(16, &["node0", "node3"], copy_count);
            for _ in 0..500 {
                let (names, zones): (Vec<&str>, Vec<_>) = (all_names.iter().map(String::as_str))
                    .zip(["a", "b", "c"].map(Some).into_iter().cycle())
                    .filter(|(name, _)| *name == "node0" || random.random_bool(0.4))
                    .unzip();
                let rebalance =
                    |table: &Followers| rebalance_followers(table, &names, &zones, copy_count);
                table = rebalance(&table);
                assert_eq!(rebalance(&table), table);
                let get_zone =
                    |name: &str| zones[names.iter().position(|other| *other == name).unwrap()];
                let has_several_zones = zones.iter().any(|zone| *zone != zones[0]);
                for row in &table {
                    assert_eq!(row.len(), names.len().min(copy_count));
                    assert_eq!(
                        row.iter().any(|name| get_zone(name) != get_zone(&row[0])),
                        has_several_zones
                    );
                }
                let get_load = |name: &str| {
                    table
                        .iter()
                        .flatten()
                        .filter(|other| *other == name)
                        .count()
                };
                for name in &names {
                    let mut peers = names
                        .iter()
                        .filter(|other| get_zone(other) == get_zone(name));
                    assert!(peers.all(|peer| get_load(peer) <= get_load(name) + 1));
                }
            }
        }
    }

    #[test]
    fn every_layout_converts_to_an_even_one_with_two_copies() {
        let all_names = ["a", "b", "c", "d", "e", "f", "g"];
        for (names, size) in
            (1..=7).flat_map(|count| [1, 2, 3, 8].map(|size| (&all_names[..count], size)))
        {
            let groups = assign_groups(16, names, size);
            for name in names {
                let indexes =
                    (groups.iter()).filter_map(|row| row.iter().position(|other| other == name));
                assert_eq!(std::collections::BTreeSet::from_iter(indexes).len(), 1);
            }
            let copies = rebalance_followers(&groups, names, &[], size);
            assert!(copies.iter().all(|row| row.len() == size.min(names.len())));
            for table in [groups, copies] {
                check_balance(
                    &rebalance_followers(&table, names, &[], FOLLOWERS_PER_SHARD),
                    names,
                );
            }
        }
    }
}
