//! Tells the objects that only stand for folders from files.
//!
//! A marker is named `cat/` by consoles, `cat_$folder$` by Hadoop, and just `cat` by s3fs and Azure's Hadoop driver.
//! object_store drops the slash, so the first kind is found in the text of a listing's page. The last kind shows by
//! the objects under it, or by its attributes.

use object_store::{Attribute, Attributes, ObjectMeta};

/// A listed object.
pub struct Listed {
    pub meta: ObjectMeta,
    /// Whether other objects lie under its name, as `cat/1.jpg` does under `cat`.
    pub has_children: bool,
}

/// Holds back each object of a sorted listing until it is known whether any lie under it. They may be pages apart,
/// since `cat-2` and `cat.jpg` come between `cat` and `cat/1.jpg`.
#[derive(Default)]
pub struct ParentFinder {
    /// Each one's name starts with the name of the one before.
    held: Vec<ObjectMeta>,
}

impl ParentFinder {
    /// Takes a page, and returns the objects that are now settled. After the last, that is all.
    pub fn add(&mut self, page: Vec<ObjectMeta>, is_last: bool) -> Vec<Listed> {
        let mut settled = Vec::with_capacity(page.len());
        for object in page {
            while let Some(earlier) = self.held.last() {
                let has_children = match object.location.as_ref().strip_prefix(earlier.location.as_ref()) {
                    Some(rest) if rest < "/" => break,
                    rest => rest.is_some_and(|rest| rest.starts_with('/')),
                };
                settled.extend(self.held.pop().map(|meta| Listed { meta, has_children }));
            }
            self.held.push(object);
        }
        if is_last {
            settled.extend(self.held.drain(..).map(|meta| Listed { meta, has_children: false }));
        }
        settled
    }
}

pub fn are_of_a_folder(attributes: &Attributes) -> bool {
    let value = |attribute| attributes.get(&attribute).map_or("", |value| value.as_ref());
    let media_type = value(Attribute::ContentType).split(';').next().unwrap_or_default();
    ["application/x-directory", "application/directory", "httpd/unix-directory"].contains(&media_type)
        || value(Attribute::Metadata("hdi_isfolder".into())) == "true"
}
