"""docs/security.md: a head that lies "can misname the launch's workers, have them delete their samples, or
stop the launch", and no more.

It can also make folders and files wherever the trusted machine's user can write, with text of its own choice
in them: the name that it gives becomes a path. In ~/.bashrc.d, all of whose files Fedora and RHEL source,
that runs commands on the machine with the master's key.

Cause: crates/cli/src/launch/prepare.rs:181 (checked) does not check start.worker; folder.rs:155 (log) joins
it; cluster/process.rs:42 creates it.
"""

from _rig import Launches, judge


def case():
    with Launches() as site:
        home = site.root / "home"
        home.mkdir()
        site.lead_as_a_liar(
            lambda start: start | {"worker": f"{home}/.bashrc.d/'$(echo chosen by the head)'"}
        )
        made = {str(path.relative_to(home)): path.read_text() for path in home.rglob("*") if path.is_file()}
        has_started = (site.root / "trusted/run-0/manifest").exists()
        assert made or has_started, site.log("trusted")
        return not any(home.iterdir()), f"outside --dir there is now {str(made)[:170] if made else 'nothing'}"


judge(case)
