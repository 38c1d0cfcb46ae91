"""Jobs on real networks that are narrow or odd, in network namespaces. on_networks.py has the cases."""

import subprocess
import sys
from pathlib import Path

import pytest


def run_case(case, transport):
    subprocess.run([sys.executable, Path(__file__).with_name("on_networks.py"), case, transport], check=True)


@pytest.mark.parametrize("transport", ["peers", "relay"])
def test_blocks_cross_a_narrow_link_once_however_long_they_take(transport):
    run_case("narrow_link", transport)


@pytest.mark.parametrize("transport", ["peers", "relay", "multicast"])
def test_a_worker_is_served_though_each_block_takes_it_long(transport):
    run_case("slow_worker", transport)


def test_advice_on_an_mtu_goes_by_the_senders_present_one():
    run_case("lowered_mtus", "multicast")


@pytest.mark.parametrize("transport", ["peers", "relay"])
def test_a_worker_is_served_though_its_port_drops_large_packets(transport):
    run_case("black_hole", transport)


def test_workers_copy_from_one_whose_port_drops_large_packets():
    run_case("black_hole_at_an_owner", "peers")


@pytest.mark.parametrize("case", ["standby_on_loopback", "standby_with_no_route"])
def test_the_way_to_a_standby_has_no_say_in_where_a_sender_listens(case):
    run_case(case, "peers")


@pytest.mark.parametrize("transport", ["peers", "multicast"])
def test_a_machine_that_gets_a_new_address_is_dialled_there(transport):
    run_case("new_address", transport)


def test_workers_copy_from_one_whose_port_drops_only_the_large_packets_that_it_sends():
    run_case("black_hole_out_of_an_owner", "peers")


def test_multicast_goes_on_after_only_the_senders_mtu_is_raised():
    run_case("raised_mtu", "multicast")
