"""Chooses random faults of the links between nodes."""

import itertools
import random
from typing import NamedTuple

from link_proxy import Impairment

CUT = Impairment(is_cut=True)


class LinkFault(NamedTuple):
    """Impairs the connections between the nodes of `first` and those of `second`."""

    first: list[str]
    second: list[str]
    impairment: Impairment
    # Whether docs/guarantees.md permits only a delay for it.
    is_tolerated: bool = False

    def choose_links(self) -> list[tuple[str, str]]:
        """Returns pairs of a caller and the node that it connects to, in one direction or both."""
        outbound = list(itertools.product(self.first, self.second))
        inbound = list(itertools.product(self.second, self.first))
        links = random.choice([outbound, inbound, outbound + inbound, outbound + inbound])
        return [(caller, callee) for caller, callee in links if caller != callee]


def choose_link_fault(ids_by_role: dict[str, list[str]], leader: str) -> LinkFault:
    def choose_node(*roles: str) -> list[str]:
        return [random.choice(ids_by_role[random.choice(roles)])]

    all_ids = list(itertools.chain(*ids_by_role.values()))
    computes = ids_by_role["compute"]
    some_computes = random.sample(computes, random.randint(1, len(computes)))
    node = choose_node(*ids_by_role, "compute")
    peers = random.choice(list(ids_by_role.values()))
    side = random.sample(all_ids, random.randint(1, len(all_ids) // 2))
    slow = Impairment(round_trip=random.choice([0.005, 0.05, 0.3]))
    lossy = Impairment(round_trip=0.01, loss_probability=0.1)
    return random.choice(
        [
            LinkFault(node, all_ids, random.choice([slow, lossy]), is_tolerated=True),
            LinkFault(some_computes, peers, random.choice([slow, lossy]), is_tolerated=True),
            LinkFault(choose_node("compute", "gateway"), [leader], CUT, is_tolerated=True),
            LinkFault(choose_node("acceptor", "page-server"), computes, CUT, is_tolerated=True),
            LinkFault(some_computes, peers, CUT),
            LinkFault(choose_node("gateway"), some_computes, CUT),
            LinkFault(side, [id for id in all_ids if id not in side], CUT),
            LinkFault(some_computes, all_ids, Impairment(reset_probability=0.005)),
        ]
    )
