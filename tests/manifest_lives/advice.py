"""Carries out what a refusal says, and no more. Where it gives a choice, the user draws a true one."""

import re
from dataclasses import replace

from .oracle import Breach, in_doubt, takedowns, with_added


def for_index(user, name, said):
    """Returns the `--manifest` with which to index again."""
    place = user.places.resolve(name)[0]
    if "--not-a-table" in said and "--not-a-table" not in user.corpus_flags:
        user.corpus_flags.append("--not-a-table")
        return name
    if home := re.search(r"to index anew, give --manifest (\S+)", said):
        return home[1]
    if "repeat its takedown" in said:
        _decide(user, name, said)
        return name
    if "give another URL" in said:
        other = user.places.new()
        other.known = place.known.copy()
        return other.name
    raise Breach("index was refused", said)


def for_launch(user, line, disks, said):
    """Returns the line and the disks of the next launch."""
    ways = [way for pattern, way in _WAYS if re.search(pattern, said)]
    for way in user.rng.sample(ways, len(ways)):
        if onward := way(user, line, disks, said):
            user.say(f"# as advised: {way.__name__.strip('_').replace('_', ' ')}")
            return onward
    raise Breach("no advice can be carried out", said)


def _decide(user, name, said):
    """Says of each taken-down key with new bytes whether it is the same sample."""
    facts = user.places.known_at(name).all()
    if not (doubted := in_doubt(user.places.rows_at(name), facts)):
        raise Breach("a key was doubted for no reason", said)
    down = {it.row.id for it in takedowns(facts)}
    if same := {row for row in doubted if row.id in down}:
        user.take_down(name, same)
    for shard in sorted({row.shard for row in doubted - same} & user.corpus.shards, key=lambda it: it.name):
        user.stop_all()
        user.say(f"# {shard.name} is renamed to {user.corpus.rename(shard)}")


def _place_of(user, line, disks):
    return user.places.resolve(line.manifest or disks.homes[-1])[0]


def _give_the_home(user, line, disks, said):
    home = re.search(r"give --manifest ([^\s,;]+?)\.?(?:[\s,;]|$)", said)[1]
    if user.places.rows_at(home) and home != line.manifest:
        return replace(
            line, manifest=home, moved_from=None if "--moved-from" in said else line.moved_from
        ), disks


def _declare_the_move(user, line, disks, said):
    home = re.search(r"--moved-from (\S+)", said)[1]
    former = user.places.resolve(home)[0]
    if former.moved_to:
        new = former.present().name_for_jobs + (line.manifest or home).rpartition("/m")[2]
        return replace(line, manifest=new, moved_from=home), disks
    if line.manifest and line.moved_from != home:
        return replace(line, moved_from=home), disks


def _give_the_right_manifest(user, line, disks, said):
    place = _place_of(user, line, disks)
    if line.manifest and not user.places.rows_at(line.manifest):
        return replace(line, manifest=place.present().name_for_jobs), disks


def _give_the_jobs_own_manifest(user, line, disks, said):
    for name in user.places.names_at(_place_of(user, line, disks).present()):
        if user.rows_of(replace(line, manifest=name)) == disks.base and name != line.manifest:
            return replace(line, manifest=name), disks


def _give_new_job(user, line, disks, said):
    if not line.is_new_job:
        return replace(line, is_new_job=True), disks


def _give_another_job(user, line, disks, said):
    return replace(line, job=user.new_job_name(), moved_from=None, is_new_job=False), user.new_disks()


def _begin_one_with_readers(user, line, disks, said):
    return _give_another_job(user, replace(line, has_readers=True), disks, said)


def _put_the_file_back(user, line, disks, said):
    if user.places.put_the_lost_file_back():
        return line, disks


def _undo_the_change_of_the_corpus(user, line, disks, said):
    base = user.rows_of(line) if line.manifest else disks.base
    if not base:
        return None
    facts = (user.places.known_at(line.manifest or disks.homes[-1]) | disks.known).of(line.job, base).all()
    rows = with_added(base, facts) | (user.places.files_needed(line) if line.manifest else set())
    if not user.corpus.has_files_of(rows):
        user.stop_all()
        user.corpus.put_back(rows)
        return line, disks


def _index_for_a_new_job(user, line, disks, said):
    place = _place_of(user, line, disks)
    place = user.places.resolve(user.index(line.manifest.replace(place.name_for_jobs, place.name)))[0]
    return _give_another_job(user, replace(line, manifest=place.name_for_jobs, view=None), disks, said)


def _make_a_view_without_them(user, line, disks, said):
    place, view = _place_of(user, line, disks), f"view{next(user.numbers)}"
    down = {it.row.id for it in takedowns(user.places.known_at(line.manifest).all())}
    blocked = {row for row in user.corpus.rows() if row.id in down}
    view = view if blocked else None
    place = user.places.resolve(user.index(place.name, view, blocked))[0]
    return _give_another_job(user, replace(line, manifest=place.name_for_jobs, view=view), disks, said)


def _make_the_view(user, line, disks, said):
    if _place_of(user, line, disks).moved_to:
        raise Breach("advice would index where a manifest has gone", said)
    return _make_a_view_without_them(user, line, disks, said)


def _repeat_the_takedown(user, line, disks, said):
    named = re.search(r'the key "(.+?)" .* has other bytes in (\S+?)[;,] .*under just that key', said)
    if named:
        user.take_down(named[2], {row for row in user.places.rows_at(named[2]) if row.key == named[1]})
        return line, disks
    name = line.manifest
    facts = user.places.known_at(name).all()
    down = {(it.row.id, it.row.key) for it in takedowns(facts)}
    if same := {row for row in user.places.rows_at(name) if (row.id, row.key) in down}:
        user.take_down(name, same)
        return line, disks


_WAYS = [
    (r"give --manifest \S*/m", _give_the_home),
    (r"--moved-from \S*/m", _declare_the_move),
    (r"give the right --manifest|check the URL", _give_the_right_manifest),
    (r"give as --manifest the job's own|give this job's", _give_the_jobs_own_manifest),
    (r"--new-job", _give_new_job),
    (r"another --job", _give_another_job),
    (r"undo that|undo what has changed|put it back", _undo_the_change_of_the_corpus),
    (r"for a new job,? run `reshuffle index`", _index_for_a_new_job),
    (r"view without them", _make_a_view_without_them),
    (r"has no view.*make it with", _make_the_view),
    (r"begin one with --readers", _begin_one_with_readers),
    (r"put it back", _put_the_file_back),
    (r"repeat its takedown", _repeat_the_takedown),
]
