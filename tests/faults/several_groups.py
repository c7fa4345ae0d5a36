"""The eight nodes as three groups, each with one store node, and a proxy on every connection to the store."""

from node_group import RANKS, NodeGroup
from ports import reserve_port
from proxy import HOST, Link

GROUP_RANKS = [[0, 1, 2], [3, 4, 5], [6, 7]]
STORE_RANKS = [ranks[0] for ranks in GROUP_RANKS]


def find_group_index(rank: int) -> int:
    return next(index for index, ranks in enumerate(GROUP_RANKS) if rank in ranks)


class SeveralGroups(NodeGroup):
    def create_links(self, cabled_names: list[set[str]]) -> None:
        super().create_links(cabled_names)
        self.cables = [link for link in self.cables if len(set(map(find_group_index, link.ranks))) == 1]
        self.store_ports = {rank: reserve_port() for rank in STORE_RANKS}
        self.store_links = {
            (store_rank, rank): Link((store_rank, rank), reserve_port(), port)
            for store_rank, port in self.store_ports.items()
            for rank in RANKS
            if rank != store_rank
        }

    def list_links(self) -> list[Link]:
        return [*super().list_links(), *self.store_links.values()]

    def list_node_keys(self, own_rank: int, rank: int) -> list[str]:
        lines = [f'group = "group-{find_group_index(rank)}"']
        if rank in STORE_RANKS:
            lines.append(f'store = "{HOST}:{self.store_ports[rank]}"')
        if link := self.store_links.get((rank, own_rank)):
            lines.append(f'store_dial = "{HOST}:{link.port}"')
        return lines + super().list_node_keys(own_rank, rank)
