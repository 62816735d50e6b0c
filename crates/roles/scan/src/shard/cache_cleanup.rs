//! Deletes the cached parts of images that were replaced or dropped, or whose shard has moved.

use std::sync::Arc;

use foldhash::HashSet;

use super::ShardSet;
use super::files::get_idle_poll_interval;
use crate::image::ImageKey;

pub fn start_cache_cleanup(shards: Arc<ShardSet>) -> std::io::Result<()> {
    let interval = get_idle_poll_interval(shards.resources.config.get_manifest_window());
    let clean_forever = move || {
        loop {
            std::thread::sleep(interval);
            (shards.resources.parts).retain_images(|| list_needed_images(&shards));
        }
    };
    let builder = std::thread::Builder::new().name("scan-cleanup".to_owned());
    builder.spawn(clean_forever).map(drop)
}

/// Returns the images that are open or in a manifest, or `None` until each shard has read its manifest.
fn list_needed_images(set: &ShardSet) -> Option<HashSet<ImageKey>> {
    let (shards, mut keys) = (set.list_shards(), HashSet::default());
    for shard in &shards {
        shard.get_applied_lsn()?;
        let manifest = shard.state.lock().directory.manifest.clone();
        let images = manifest.images.values().flatten();
        keys.extend(images.map(|image| ImageKey::new(&image.file.name)));
    }
    keys.extend(set.resources.images.list_open_images());
    (!shards.is_empty()).then_some(keys)
}
