//! Lets a table, its views and successive bases of a stripe share the columns of one image.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use lakeshared_lake::ImageEntry;
use lakeshared_types::TableDescriptor;
use parking_lot::Mutex;

use crate::image::{Image, ImageKey, ImageResources, read_rows};
use crate::store::LoadError;
use crate::table::{ImageOpener, ImageRows, SealedRows, StripeLoad};

pub struct OpenImages {
    resources: ImageResources,
    /// By file name.
    segments: Mutex<HashMap<String, Vec<Weak<SealedRows>>>>,
}

impl OpenImages {
    pub fn new(resources: ImageResources) -> OpenImages {
        OpenImages {
            resources,
            segments: Mutex::default(),
        }
    }

    /// Returns the segments of the image that each of `loads` includes, with their addresses.
    pub fn read_images(&self, loads: &[StripeLoad]) -> Vec<Result<Vec<ImageRows>, LoadError>> {
        let open_image = |(position, load): (usize, &StripeLoad)| {
            let entry = load.get_included_image()?;
            let image = Image::new(&self.resources, entry, load.descriptor.clone());
            Some(((position, entry.file.name.clone()), image))
        };
        let (keys, images): (Vec<_>, Vec<_>) =
            loads.iter().enumerate().filter_map(open_image).unzip();
        let results = Mutex::new(Vec::from_iter(loads.iter().map(|_| Ok(Vec::new()))));
        read_rows(&images, &|index, versions| {
            let (position, name) = &keys[index];
            let result = versions.map(|versions| {
                let segments = images[index].get_segments().expect("the rows were read");
                let segments = self
                    .share_segments(name, segments)
                    .into_iter()
                    .zip(&versions);
                segments
                    .map(|(rows, versions)| ImageRows::new(rows, versions))
                    .collect()
            });
            results.lock()[*position] = result;
        });
        results.into_inner()
    }

    /// Returns the images that a base, a view or a running scan holds.
    pub fn list_open_images(&self) -> Vec<ImageKey> {
        let mut images = self.segments.lock();
        images.retain(|_, segments| is_image_open(segments));
        let names = Vec::from_iter(images.keys().cloned());
        drop(images);
        names.iter().map(|name| ImageKey::new(name)).collect()
    }

    /// Replaces each of `segments` with the one that is already open, unless that is damaged.
    fn share_segments(&self, name: &str, segments: &[Arc<SealedRows>]) -> Vec<Arc<SealedRows>> {
        let mut images = self.segments.lock();
        if images.len() == images.capacity() {
            images.retain(|_, segments| is_image_open(segments));
            let image_count = images.len();
            images.reserve(image_count);
        }
        let shared_segments = images.entry(name.to_owned()).or_default();
        shared_segments.resize_with(segments.len(), Weak::new);
        let share_segment = |(shared, rows): (&mut Weak<SealedRows>, &Arc<SealedRows>)| {
            let open_rows = shared.upgrade().filter(|open_rows| {
                open_rows.descriptor.columns == rows.descriptor.columns
                    && !open_rows.columns.has_lost_column()
            });
            let rows = open_rows.unwrap_or_else(|| rows.clone());
            *shared = Arc::downgrade(&rows);
            rows
        };
        shared_segments
            .iter_mut()
            .zip(segments)
            .map(share_segment)
            .collect()
    }
}

fn is_image_open(segments: &[Weak<SealedRows>]) -> bool {
    segments.iter().any(|rows| rows.strong_count() > 0)
}

impl ImageOpener for OpenImages {
    fn open_segments(
        &self,
        entry: &ImageEntry,
        descriptor: &Arc<TableDescriptor>,
    ) -> Option<Vec<Arc<SealedRows>>> {
        let image = Image::new(&self.resources, entry, descriptor.clone());
        Some(self.share_segments(&entry.file.name, image.get_segments()?))
    }
}
