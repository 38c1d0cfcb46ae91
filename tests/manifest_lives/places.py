"""Where manifests lie, the names that lead there, and what users do to those files."""

import contextlib
import os
import re
from dataclasses import dataclass, field
from pathlib import Path

from .oracle import Breach, Known

MANIFEST = re.compile(r"m(\.[0-9a-f]{16}|\.view-\w+)?")


@dataclass(eq=False)
class Place:
    """A folder that has a manifest `m`, and the files beside it."""

    folder: Path
    name: str
    name_for_jobs: str
    known: Known = field(default_factory=Known)
    views: dict = field(default_factory=dict)
    moved_to: "Place | None" = None
    backup: tuple | None = None

    def present(self):
        return self.moved_to.present() if self.moved_to else self

    def files(self):
        files = {}
        for path in self.folder.glob("m*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):  # a running job's draft
                files[path.name] = path.read_bytes()
        return files

    def state(self):
        return self.files(), self.known.copy(), dict(self.views)


class Places:
    def __init__(self, root, store, setting):
        self.root, self.store, self.setting = root, store, setting
        self.all, self.link, self.linked = [], root / "link/m", None
        self.rows_by_bytes, self.link_views, self._manifests = {}, {}, {}
        # What was done through the link stays with its name, wherever that leads later.
        self.known_at_link = Known()
        # Rises with each restore and each turn of the link, which the guides let stop a running job.
        self.generation = 0
        self.lost_file = None

    def new(self, is_folder=False):
        key = f"place{len(self.all)}"
        if is_folder or self.setting == "folder":
            place = Place(self.root / key, *[f"{self.root}/{key}/m"] * 2)
        else:
            url = f"s3://bucket/{key}/m"
            cached = f"{self.store.cache_url}/bucket/{key}/m"
            place = Place(self.store.folder / key, url, cached if self.setting == "cache" else url)
        place.folder.mkdir()
        self.all.append(place)
        return place

    def in_use(self):
        return [place for place in self.all if not place.moved_to]

    def resolve(self, name):
        """The place that a name leads to now, and its file there."""
        if name == str(self.link):
            return self.linked, self.linked.folder / "m"
        for place in self.all:
            if name.startswith((place.name, place.name_for_jobs)):
                return place, place.folder / name.rpartition("/")[2]
        raise Breach("an unknown place was named", name)

    def known_at(self, name):
        known = self.resolve(name)[0].known
        return known | self.known_at_link if name == str(self.link) else known.copy()

    def note(self, name, known):
        self.resolve(name)[0].known |= known
        if name == str(self.link):
            self.known_at_link |= known

    def rows_at(self, name):
        path = self.resolve(name)[1]
        return self.rows_by_bytes.get(path.read_bytes()) if path.exists() else None

    def was_changed_under(self, launch):
        return launch.generation != self.generation

    def files_needed(self, line):
        """Senders check whole files, also the rows that a view has not chosen."""
        return self.view_of(line)[1]

    def view_of(self, line):
        """The rows that it has chosen, and all those of the manifest that it was made from."""
        views = self.resolve(line.manifest)[0].views | (
            self.link_views if line.manifest == str(self.link) else {}
        )
        return views.get(line.view, (None, frozenset()))

    def note_view(self, place, view, chosen, rows):
        is_at_link = self.link.with_name(f"m.view-{view}").exists()
        (self.link_views if is_at_link else place.views)[view] = chosen, rows

    def names_at(self, place):
        """Those of its manifest, and of the ones that `index` has set aside, as jobs give them."""
        # Suffixes differ from run to run, so the order is that in which they were made.
        files = sorted(place.files().items())
        names = [name for made in self.rows_by_bytes for name, body in files if body == made]
        return [place.name_for_jobs + name[1:] for name in names if "view" not in name]

    def set_state(self, place, state):
        """As one step, also for the store's clients. Files that stay the same are not touched."""
        self.check_manifests()
        files, known, views = state
        with self.store.lock:
            had = place.files()
            for name in sorted(files, key=lambda name: name.startswith("m.made")):
                if had.get(name) != files[name]:
                    (place.folder / "draft").write_bytes(files[name])
                    (place.folder / "draft").replace(place.folder / name)
            for name in sorted(had.keys() - files.keys(), key=lambda name: not name.startswith("m.made")):
                (place.folder / name).unlink(missing_ok=True)
        place.known, place.views = known.copy(), dict(views)
        self.note_manifests()

    def restore(self, place, has_running_jobs):
        """A running job may write again the files that it has read."""
        lost = place.known.all()
        self.set_state(place, place.backup)
        place.known.maybe |= lost if has_running_jobs else set()
        self.generation += 1

    def copy(self, place, is_folder=False):
        copy = self.new(is_folder)
        self.set_state(copy, place.state())
        return copy

    def move(self, place, is_folder=False):
        place.moved_to = self.copy(place, is_folder)
        with self.store.lock:
            for name in sorted(place.files()):
                (place.folder / name).unlink(missing_ok=True)
        self.note_manifests()
        return place.moved_to

    def put_the_lost_file_back(self):
        if self.lost_file:
            self.lost_file[0].write_bytes(self.lost_file[1])
        was_lost, self.lost_file = bool(self.lost_file), None
        return was_lost

    def relink(self, place):
        self.check_manifests()
        self.link.parent.mkdir(exist_ok=True)
        self.link.with_name("draft").symlink_to(place.folder / "m")
        self.link.with_name("draft").replace(self.link)
        self.linked = place
        self.generation += 1
        self.note_manifests()

    def note_index(self, place, rows):
        if manifest := place.files().get("m"):
            self.rows_by_bytes.setdefault(manifest, rows)
        self.note_manifests()

    def note_manifests(self):
        self._manifests = self._read_manifests()

    def check_manifests(self):
        now = self._read_manifests()
        if changed := {name for name, _ in now.items() ^ self._manifests.items()}:
            raise Breach("a manifest changed without index", ", ".join(sorted(changed)))

    def _read_manifests(self):
        folders = [self.link.parent, *(place.folder for place in self.all)]
        paths = [it for folder in folders for it in folder.glob("m*") if MANIFEST.fullmatch(it.name)]
        return {str(it): os.readlink(it) if it.is_symlink() else it.read_bytes() for it in paths}
