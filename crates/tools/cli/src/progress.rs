//! A progress bar on standard error, which becomes a line every few seconds outside a terminal.

use std::io::IsTerminal;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use indicatif::{HumanBytes, ProgressBar, ProgressStyle};

const TEMPLATE: &str = "{prefix} [{wide_bar}] {bytes} of {total_bytes}, {eta} left";
const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct Progress {
    label: &'static str,
    bar: ProgressBar,
    last_line_time: Mutex<Instant>,
}

impl Progress {
    pub fn new(label: &'static str) -> Progress {
        let style = ProgressStyle::with_template(TEMPLATE).expect("the template is valid");
        let bar = ProgressBar::no_length().with_prefix(label);
        Progress {
            label,
            bar: bar.with_style(style.progress_chars("=> ")),
            last_line_time: Mutex::new(Instant::now()),
        }
    }

    pub fn report_bytes(&self, completed_bytes: u64, total_bytes: u64) {
        self.bar.set_length(total_bytes);
        (self.bar).set_position(completed_bytes.max(self.bar.position()));
        let mut last_line_time = self.last_line_time.lock().expect("printing does not panic");
        let is_complete = completed_bytes == total_bytes && !self.bar.is_finished();
        if is_complete {
            self.bar.finish();
        }
        if !std::io::stderr().is_terminal()
            && (is_complete || last_line_time.elapsed() >= LINE_INTERVAL)
        {
            let (completed, total) = (HumanBytes(completed_bytes), HumanBytes(total_bytes));
            eprintln!("{} {completed} of {total}", self.label);
            *last_line_time = Instant::now();
        }
    }
}
