//! Each target accepts its seeds, and refuses some of their prefixes without a panic.

use lakeshared_fuzz::TARGETS;

#[test]
fn each_target_accepts_its_seeds_and_refuses_a_truncated_one() {
    for target in TARGETS {
        let (name, mut error_count) = (target.name, 0);
        let seeds = (target.build_seeds)().unwrap_or_else(|error| panic!("{name}: {error:#}"));
        for (index, seed) in seeds.iter().enumerate() {
            if let Err(error) = (target.parse_input)(seed) {
                panic!("{name} refuses seed {index}: {error:#}");
            }
            for length in [1, seed.len() / 2, seed.len() - 1] {
                error_count += usize::from((target.parse_input)(&seed[..length]).is_err());
            }
        }
        assert!(error_count > 0, "{name} refuses no truncated seed");
    }
}
