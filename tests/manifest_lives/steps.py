"""What may happen in a life. A step that does not fit the moment does nothing, so any can be left out."""

import re
import signal
from dataclasses import replace

from cluster import wait_until

from .jobs import Line
from .oracle import Breach, down_among, dropped, takedowns, with_added
from .rows import has_no_year
from .user import EPOCH_WAIT_S

# A takedown or a drop leaves at least so many rows, since a job with none is refused.
FEWEST_ROWS = 4


def index(user):
    user.index(_name_for_the_operator(user))


def view(user):
    user.index(_name_for_the_operator(user), f"view{next(user.numbers)}", _some(user, user.corpus.rows()))


def grow(user):
    user.say(f"# the corpus gets {user.corpus.grow(user.rng.randint(3, 5))}")


def rename(user):
    user.stop_all()
    shard = user.rng.choice(user.corpus.in_order())
    user.say(f"# {shard.name} is renamed to {user.corpus.rename(shard)}")


def retype(user):
    """Gives rows other bytes: by a new shard that changes a column's type, or by writing one anew."""
    if user.plan.ending == "parquet" and all(shard.has_null for shard in user.corpus.shards):
        return user.say(f"# the corpus gets {user.corpus.grow(3, has_null=False)}")
    user.stop_all()
    shard = user.rng.choice(user.corpus.in_order())
    user.say(f"# the corpus gets {user.corpus.put(replace(shard, edition=next(user.numbers) + 1))}")


def cut(user):
    """Cuts taken-down rows out of their shard, so that others move up."""
    down = {it.row.id for it in takedowns(_place(user).known.sure)}
    for shard in user.corpus.in_order():
        ids = tuple(it for it in shard.ids if it not in down)
        if ids != shard.ids and any(map(has_no_year, ids)):
            user.stop_all()
            return user.say(f"# the corpus gets {user.corpus.put(replace(shard, ids=ids))}")


def take_down(user):
    name = _name_for_jobs(user)
    if rows := _some_that_are_up(user, user.places.rows_at(name), user.places.known_at(name)):
        user.take_down(name, rows)


def drop(user):
    if launch := _launch_that_may_change(user):
        known = launch.disks.known
        if rows := _some_that_are_up(user, with_added(launch.disks.base, known.sure), known):
            user.drop(launch, rows)


def add(user):
    launch = _launch_that_may_change(user)
    if not launch or launch.line.view or not user.plan.has_sources:
        return
    known = launch.disks.known | user.places.known_at(launch.line.manifest)
    own = with_added(launch.disks.base, launch.disks.known.sure)
    if own == with_added(
        own, known.of(launch.line.job, launch.disks.base).all()
    ) and user.corpus.has_files_of(own):
        grow(user)
        user.add(launch, {row for row in user.corpus.rows() if row.shard not in {it.shard for it in own}})


def copy(user):
    place = _place(user)
    user.say(f"cp {place.name}* {user.places.copy(place, user.rng.random() < 0.25).name}")


def move(user):
    place = _place(user)
    user.say(f"mv {place.name}* {user.places.move(place, user.rng.random() < 0.25).name}")


def relink(user):
    if paths := [place for place in user.places.in_use() if "://" not in place.name]:
        user.places.relink(user.rng.choice(paths))
        user.say(f"ln -sf {user.places.linked.name} {user.places.link}")


def back_up(user):
    place = _place(user)
    place.backup = place.state()
    user.say(f"# {place.name}* is backed up")


def restore(user):
    if (place := _place(user)).backup:
        user.places.restore(place, bool(user.running))
        user.say(f"# {place.name}* is restored")


def begin(user):
    name = _name_for_jobs(user)
    views = sorted({*user.places.resolve(name)[0].views, *user.places.link_views})
    chosen = user.rng.choice(views) if views and user.rng.random() < 0.5 else None
    has_readers = user.plan.has_sources or user.rng.random() < 0.75
    for running in list(user.running)[:-1]:
        user.stop(running)
    user.launch(Line(user.new_job_name(), name, chosen, has_readers), user.new_disks())


def relaunch(user):
    """Any earlier line, or the last with another `--manifest` or none, on old or new machines."""
    if not user.jobs:
        return begin(user)
    job = user.rng.choice(list(user.jobs.values())[-3:])
    line, disks = user.rng.choice(job.lines), user.rng.choice([*job.disks, job.disks[-1], user.new_disks()])
    if (draw := user.rng.random()) < 0.3:
        line = replace(line, manifest=_name_for_jobs(user), moved_from=None)
    elif draw < 0.4 and disks.homes and not line.view:
        line = replace(line, manifest=None, moved_from=None)
    if user.rng.random() < 0.5:
        job.go_back()
    if line.manifest or disks.homes:
        user.launch(line, disks)


def resume_on_new_machines(user):
    if launch := _last_launch(user):
        user.launch(launch.line, user.new_disks())


def resume_from_a_copy(user):
    if launch := _last_launch(user):
        former = launch.line.manifest
        user.stop(launch.line.job)
        if not (place := user.places.resolve(former)[0]).moved_to:
            name = user.places.copy(place).name_for_jobs + former.rpartition("/m")[2]
            user.say(f"cp {place.name}* {name}")
            user.launch(replace(launch.line, manifest=name, moved_from=former), launch.disks)


def resume_from_a_stale_copy(user):
    if (launch := _last_launch(user)) and not (
        place := user.places.resolve(launch.line.manifest)[0]
    ).moved_to:
        former = launch.line.manifest
        name = user.places.copy(place).name_for_jobs + former.rpartition("/m")[2]
        user.say(f"cp {place.name}* {name}")
        user.rng.choice([take_down, drop])(user)
        disks = user.rng.choice([*launch.job.disks, user.new_disks()])
        user.launch(replace(launch.line, manifest=name, moved_from=former), disks)


def replace_a_machine(user):
    """The other one remembers the job."""
    if (launch := _last_launch(user)) and len(hosts := launch.disks.hosts) > 1:
        user.stop(launch.line.job, is_killed=True)
        hosts[user.rng.randrange(len(hosts))] = user.new_disks().hosts[0]
        user.launch(launch.line, launch.disks)


def lose_a_file(user):
    """While a takedown's or a change's file is missing, no launch may do without it."""
    launch = _last_launch(user)
    if not launch or not user.is_promised(launch.line, launch.disks):
        return
    user.stop_all()
    place = user.places.resolve(launch.line.manifest)[0]
    if files := sorted(it for it in place.files() if re.fullmatch(r"m\.(takedown|change)-\d+", it)):
        path = place.folder / user.rng.choice(files)
        user.places.lost_file = path, path.read_bytes()
        path.unlink()
        user.say(f"rm {path}")
        user.launch(launch.line, user.rng.choice([launch.disks, user.new_disks()]))
        user.places.put_the_lost_file_back()


def crash_a_node(user):
    if launch := _last_launch(user):
        nodes, role = launch.machines[0].nodes(), user.rng.choice(["master", "master", "sender", "worker"])
        if role in nodes and not launch.has_crashed:
            launch.has_crashed = True
            nodes[role].send_signal(signal.SIGKILL)
            user.say(f"# the {role} of {launch.line.job} crashes")
            wait_until(
                lambda: (
                    launch.has_ended() or launch.machines[0].nodes().get(role, nodes[role]) != nodes[role]
                ),
                role,
            )
            take_down(user)
            user.rng.choice([go_on, restart_the_trainer])(user)


def restart_the_trainer(user):
    """A job without readers cannot drop rows, and ends only at its next epoch."""
    if (launch := _last_launch(user)) and launch.line.has_readers:
        launch.job.go_back()
        user.read_an_epoch(launch)


def go_on(user):
    for launch in list(user.running.values()):
        user.read_an_epoch(launch)


def stop(user):
    for name in list(user.running):
        user.stop(name, is_killed=user.rng.random() < 0.5)


def upgrade(user):
    user.stop_all()
    # The first releases needed keys that may list.
    user.old_program, user.store.is_narrow = None, user.plan.setting == "narrow"
    user.say("# the program is upgraded")


def take_down_unheard(user):
    """A whole takedown, with its wait, while a job cannot reach its place. The job must not go on."""
    launch = _last_launch(user)
    place = launch and user.places.resolve(launch.line.manifest)[0]
    if not place or place.moved_to or not user.is_promised(launch.line, launch.disks, is_running=True):
        return
    rows = _some_that_are_up(user, launch.disks.base & user.places.rows_at(place.name), place.known)
    if not rows:
        return
    user.store.is_down_for_jobs = is_outage = "://" in place.name and user.rng.random() < 0.7
    name = place.name if is_outage else user.places.move(place).name
    user.say("# the store fails the jobs" if is_outage else f"mv {place.name}* {name}")
    user.take_down(name, rows, waits=True)
    ids = launch.read(EPOCH_WAIT_S) or []
    user.store.is_down_for_jobs = False
    if wrong := set(ids) & {row.id for row in rows}:
        raise Breach("a takedown was missed", f"a job that could not look has the rows {sorted(wrong)}")
    user.read_an_epoch(launch) if is_outage else user.stop(launch.line.job)


def _place(user):
    """Most often the one that was launched from last."""
    used = [job.lines[-1].manifest for job in user.jobs.values() if job.lines[-1].manifest]
    if used and user.rng.random() < 0.6:
        return user.places.resolve(used[-1])[0].present()
    return user.rng.choice(user.places.in_use())


def _name_for_the_operator(user):
    place = _place(user)
    return str(user.places.link) if place is user.places.linked and user.rng.random() < 0.5 else place.name


def _name_for_jobs(user):
    place = _place(user)
    if place is user.places.linked and user.rng.random() < 0.6:
        return str(user.places.link)
    return user.rng.choice(user.places.names_at(place)) if user.rng.random() < 0.25 else place.name_for_jobs


def _some(user, rows):
    return set(user.rng.sample(sorted(rows, key=lambda row: row.id), user.rng.randint(1, 2)))


def _some_that_are_up(user, rows, known):
    up = {row for row in rows - down_among(rows, known.all()) if row.id not in dropped(known.all())}
    return _some(user, up) if len(up) >= FEWEST_ROWS + 2 else None


def _last_launch(user):
    return next((it for it in reversed(user.running.values()) if it.line.manifest), None)


def _launch_that_may_change(user):
    """A job behind the cache cannot write beside its manifest."""
    for launch in reversed(user.running.values()):
        if launch.line.has_readers and (launch.line.manifest or "").startswith(("/", "s3:")):
            return launch
