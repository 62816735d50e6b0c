//! A log node alone, configured by the environment, for this crate's tests and benchmark.

use lakeshared_config::NodeContext;
use nix::sys::signal::Signal;

fn main() -> anyhow::Result<()> {
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
    tracing_subscriber::fmt().with_ansi(false).init();
    lakeshared_log::run_node(&NodeContext::load_from_environment()?)
}
