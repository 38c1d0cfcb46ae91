"""Where manifests lie, the names that lead there, and what users do to those files."""

import os
import re
import shutil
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
    before_restore: tuple | None = None

    def present(self):
        return self.moved_to.present() if self.moved_to else self

    def files(self):
        return {it.name: it.read_bytes() for it in self.folder.glob("m*") if it.is_file()}

    def state(self):
        return self.files(), self.known.copy(), dict(self.views)


class Places:
    def __init__(self, root, store, setting):
        self.root, self.store, self.setting = root, store, setting
        self.all, self.link, self.linked = [], root / "link/m", None
        self.rows_by_bytes, self._manifests = {}, {}
        # Rises with each restore and each turn of the link, which the guides let stop a running job.
        self.generation = 0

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

    def rows_at(self, name):
        path = self.resolve(name)[1]
        return self.rows_by_bytes.get(path.read_bytes()) if path.exists() else None

    def was_changed_under(self, launch):
        return launch.generation != self.generation

    def files_needed(self, line):
        """Senders check whole files, also the rows that a view has not chosen."""
        place = self.resolve(line.manifest)[0]
        return place.views.get(line.view, (None, frozenset()))[1]

    def names_at(self, place):
        """Those of its manifest, and of the ones that `index` has set aside, as jobs give them."""
        files = [it for it in sorted(place.files()) if MANIFEST.fullmatch(it) and "view" not in it]
        return [place.name_for_jobs + it[1:] for it in files]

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
                (place.folder / name).unlink()
        place.known, place.views = known.copy(), dict(views)
        self.note_manifests()

    def restore(self, place):
        place.before_restore = place.state()
        self.set_state(place, place.backup)
        self.generation += 1

    def copy(self, place, is_folder=False):
        copy = self.new(is_folder)
        self.set_state(copy, place.state())
        return copy

    def move(self, place, is_folder=False):
        place.moved_to = self.copy(place, is_folder)
        with self.store.lock:
            shutil.rmtree(place.folder)
            place.folder.mkdir()
        self.note_manifests()
        return place.moved_to

    def relink(self, place):
        self.check_manifests()
        self.link.parent.mkdir(exist_ok=True)
        self.link.with_name("draft").symlink_to(place.folder / "m")
        self.link.with_name("draft").replace(self.link)
        self.linked = place
        self.generation += 1
        self.note_manifests()

    def note_index(self, place, former, rows):
        """A new manifest has `rows`, and one that was set aside has the `former` ones."""
        for name in reversed(self.names_at(place)):
            path = self.resolve(name)[1]
            self.rows_by_bytes.setdefault(path.read_bytes(), rows if path.name == "m" else former)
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
