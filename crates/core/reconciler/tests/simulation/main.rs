//! Seeded runs of the reconciler with default settings.

mod world;

use lakeshared_config::Role;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::world::{World, ZONES};

const SEED_COUNT: u64 = 12;

fn start_worlds() -> impl Iterator<Item = World> {
    (0..SEED_COUNT).map(|seed| World::new(seed, [6, 3 + seed as usize % 4, 3 + seed as usize % 3]))
}

fn choose_name(world: &mut World, roles: &[Role]) -> String {
    let names = world.list_names(|node| roles.contains(&node.role));
    names.choose(&mut world.random).unwrap().clone()
}

#[test]
fn every_machine_is_lost_in_turn() {
    for mut world in start_worlds() {
        let mut nodes: Vec<_> = world
            .members
            .iter()
            .map(|member| member.node.clone())
            .collect();
        nodes.retain(|node| node.role != Role::Writer);
        nodes.shuffle(&mut world.random);
        for node in &nodes {
            world.join_node(node.role);
            world.run_seconds(80);
            let has_work = node.role != Role::Log || world.log_members.contains(&node.name);
            let change_count = world.change_count;
            world.stopped_names.insert(node.name.clone());
            world.run_seconds(55);
            assert!(!has_work || world.change_count > change_count);
            world.run_seconds(40);
            world.assert_full_redundancy();
        }
        assert!(world.change_count <= 2 * nodes.len() as u32);
    }
}

#[test]
fn lost_zone_causes_one_change_for_each_role_and_is_used_again() {
    let large_world = World::new(0, [6, 16, 75]);
    for (mut world, zone) in start_worlds()
        .chain([large_world])
        .zip(ZONES.iter().cycle())
    {
        let names = world.list_names(|node| node.zone.as_deref() == Some(zone));
        let follower_count = world.placement.list_all_nodes().len();
        world.stopped_names.extend(names.clone());
        world.run_seconds(120);
        world.assert_full_redundancy();
        assert_eq!(world.change_count, 3);
        world.stopped_names.clear();
        world.run_seconds(120);
        assert_eq!(world.placement.list_all_nodes().len(), follower_count);
        assert!(world.log_members.iter().any(|name| names.contains(name)));
        assert_eq!(world.change_count, 6);
    }
}

#[test]
fn shard_without_followers_moves_at_once() {
    for mut world in start_worlds() {
        let shard = world.placement.list_shards().next().unwrap();
        let followers = world.placement.list_shard_followers(Role::Storage, shard);
        world.stopped_names = followers.iter().map(|node| node.name.clone()).collect();
        world.run_seconds(4);
        assert_ne!(world.count_follower_zones(), 0);
    }
}

#[test]
fn restarts_one_at_a_time_and_of_the_whole_cluster_cause_no_change() {
    for mut world in start_worlds() {
        let mut names = world.list_names(|_| true);
        for name in &names {
            world.stopped_names.insert(name.clone());
            world.run_seconds(40);
            world.stopped_names.clear();
            world.run_seconds(10);
        }
        // The writers are first.
        for name in &names {
            world.stopped_names.insert(name.clone());
            world.run_seconds(20);
        }
        names.shuffle(&mut world.random);
        for name in &names {
            world.stopped_names.remove(name);
            world.run_seconds(2);
        }
        assert_eq!(world.change_count, 0);
    }
}

#[test]
fn flapping_node_causes_few_changes() {
    for mut world in start_worlds() {
        let name = choose_name(&mut world, &[Role::Log, Role::Storage, Role::Scan]);
        let [stopped_seconds, running_seconds] =
            [(); 2].map(|()| world.random.random_range(1..120));
        for _ in 0..20 {
            world.stopped_names.insert(name.clone());
            world.run_seconds(stopped_seconds);
            world.stopped_names.clear();
            world.run_seconds(running_seconds);
        }
        assert!(world.change_count <= 6, "{name}: {}", world.change_count);
    }
}

#[test]
fn faults_that_leave_no_log_majority_or_spare_all_log_links_cause_no_change() {
    for mut world in start_worlds() {
        let names = world.list_names(|node| node.role != Role::Log);
        for name in &names {
            names.iter().for_each(|other| world.cut_link(name, other));
            let log_name = choose_name(&mut world, &[Role::Log]);
            world.cut_link(name, &log_name);
        }
        world.run_seconds(200);
        world.restore_links();
        world.stopped_names = ["log1", "log2", "storage1", "scan1"].map(Into::into).into();
        world.run_seconds(200);
        world.stopped_names.clear();
        world.run_seconds(100);
        assert_eq!(world.change_count, 0);
    }
}

#[test]
fn unused_node_expires_and_an_evicted_one_does_not() {
    let mut world = World::new(0, [4, 3, 3]);
    world.stopped_names = ["log1", "storage1", "writer1"].map(Into::into).into();
    world.run_seconds(700);
    let names = world.members.iter().map(|member| &member.node.name);
    let kept_names: Vec<_> = names
        .filter(|name| world.stopped_names.contains(*name))
        .collect();
    assert_eq!(kept_names, ["storage1"]);
}

#[test]
fn cluster_settles_after_random_faults() {
    const ROLES: [Role; 4] = [Role::Log, Role::Storage, Role::Scan, Role::Writer];
    for seed in 0..10 * SEED_COUNT {
        let mut world = World::new(seed, [5, 4, 3]);
        for _ in 0..25 {
            let [name, other] = [(); 2].map(|()| choose_name(&mut world, &ROLES));
            match world.random.random_range(0..10) {
                0..3 => drop(world.stopped_names.insert(name)),
                3..6 => drop(world.stopped_names.pop_first()),
                6..9 => world.cut_link(&name, &other),
                _ => world.is_store_down ^= true,
            }
            let seconds = world.random.random_range(0..40);
            world.run_seconds(seconds);
        }
        world.stopped_names.clear();
        world.restore_links();
        world.is_store_down = false;
        world.run_seconds(300);
        world.assert_full_redundancy();
        assert_eq!(world.placement.list_all_nodes().len(), 7);
        let change_count = world.change_count;
        world.run_seconds(60);
        assert!(
            world.change_count == change_count && change_count <= 20,
            "{change_count}"
        );
    }
}

#[test]
fn node_is_replaced_if_it_alone_stays_degraded() {
    for mut world in start_worlds() {
        for role in [Role::Log, Role::Storage, Role::Scan] {
            let [name, other_name] = [0, 1].map(|index| role.build_node_name(index));
            let change_count = world.change_count;
            world
                .degraded_names
                .extend([name.clone(), other_name.clone()]);
            world.run_seconds(400);
            world.degraded_names.remove(&other_name);
            world.run_seconds(175);
            assert_eq!(world.change_count, change_count);
            world.run_seconds(400);
            assert_eq!(world.change_count, change_count + 1);
            assert!(!world.log_members.contains(&name));
            assert_eq!(world.placement.list_followed_shards(&name), []);
        }
    }
}

#[test]
fn degraded_spare_replaces_no_member() {
    for [degraded_name, healthy_name] in [["log4", "log5"], ["log5", "log4"]] {
        let mut world = World::new(0, [5, 3, 3]);
        world.degraded_names.insert(degraded_name.to_owned());
        world.stopped_names.insert("log1".to_owned());
        world.run_seconds(100);
        assert!(world.log_members.contains(&healthy_name.to_owned()));
    }
}

#[test]
fn new_node_gets_no_shards_while_a_follower_of_another_role_is_absent() {
    let mut world = World::new(0, [3, 3, 3]);
    world.run_seconds(10);
    world.stopped_names.insert("storage1".to_owned());
    let name = world.join_node(Role::Scan);
    world.run_seconds(30);
    assert_eq!(world.change_count, 0);
    world.run_seconds(100);
    let nodes = world.placement.list_serving_nodes(Role::Scan);
    assert!(nodes.iter().any(|node| node.name == name));
}
