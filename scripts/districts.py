#!/usr/bin/env python3
"""Invents a map of 6,000 towns on which a price list makes some districts hard.

    districts.py KIND SIZE SEED > FILE.stp
    districts.py --list

SIZE is the number of towns in a hard district, unless the kind says otherwise.
The same arguments give the same file.
"""
import math
import random
import sys

TOWNS = 6000
WIDTH = 96  # places along each side of the country; those that are not towns are junctions
FLAT = 1000  # a leased line, which costs about as much as a road between neighbours
KINDS = {}


def kind(build):
    KINDS[build.__name__] = build
    return build


class Map:
    """A country of winding roads, to which a kind adds equipment and priced links."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.links = {}
        self.position = [(self.bend(v % WIDTH), self.bend(v // WIDTH)) for v in range(WIDTH * WIDTH)]
        self.vertex_count = len(self.position)
        self.towns = sorted(self.random.sample(range(self.vertex_count), TOWNS))
        self.unclaimed = set(self.towns)
        self.roads_at = [[] for _ in self.position]
        for v in range(1, self.vertex_count):
            west, north = v % WIDTH > 0, v >= WIDTH
            behind = [v - 1] * west + [v - WIDTH] * north + [v - WIDTH - 1] * (west and north)
            for u in self.some(behind, self.random.choice((1, 2, 2, 3))):
                self.link(u, v, 1 + round(self.apart(u, v) * self.random.uniform(1, 1.5)))
                self.roads_at[u].append(v)
                self.roads_at[v].append(u)

    def bend(self, step):
        """A coordinate in metres. The wave makes some regions denser than others."""
        return 1000 * (step + 2.5 * math.sin(step / 5) + self.random.uniform(-0.45, 0.45))

    def apart(self, u, v):
        return math.dist(self.position[u], self.position[v])

    def some(self, items, count):
        return self.random.sample(items, min(count, len(items)))

    def link(self, u, v, price):
        if u != v:
            ends = (u, v) if u < v else (v, u)
            self.links[ends] = min(price, self.links.get(ends, price))

    def equipment(self, count):
        """New vertices that a plan may use or leave out."""
        self.vertex_count += count
        return list(range(self.vertex_count - count, self.vertex_count))

    def closest(self, place, places, count):
        return sorted(places, key=lambda v: (self.apart(place, v), v))[:count]

    def district(self, size, surcharge=6 * FLAT):
        """Claims neighbouring towns, from the middle outwards, and makes digging to them dearer."""
        if size > len(self.unclaimed):
            sys.exit("this size needs more towns than the map has")
        towns = self.closest(self.random.choice(sorted(self.unclaimed)), self.unclaimed, size)
        self.unclaimed -= set(towns)
        for ends in {(min(u, v), max(u, v)) for v in towns for u in self.roads_at[v]}:
            self.links[ends] += surcharge
        return towns

    def serve(self, towns, hubs, choices=3, price=FLAT, spread=0):
        """Quotes each town a line to a few hubs, at up to `spread` above the price."""
        for town in towns:
            for hub in self.some(hubs, choices):
                self.link(town, hub, price + self.random.randint(0, spread))

    def hubs(self, exchange, count, feed=700):
        hubs = self.equipment(max(1, count))
        for hub in hubs:
            self.link(exchange, hub, feed)
        return hubs

    def leased_district(self, size):
        """The plain case: an exchange feeds hubs, and each town may lease a line to three of them."""
        exchange, *towns = self.district(size)
        hubs = self.hubs(exchange, size // 3)
        self.serve(towns, hubs)
        return exchange, towns, hubs

    def streets(self, side, price, spread=0):
        """A square grid of corners, keyed by column and row."""
        corners = {divmod(i, side): v for i, v in enumerate(self.equipment(side * side))}
        for (x, y), v in corners.items():
            for beyond in (x + 1, y), (x, y + 1):
                if beyond in corners:
                    self.link(v, corners[beyond], price + self.random.randint(0, spread))
        return corners

    def write(self, name, out):
        """Numbers the vertices at random, so that their order gives nothing away."""
        number = self.random.sample(range(1, self.vertex_count + 1), self.vertex_count)
        out.write(f'33D32945 STP File, STP Format Version 1.0\n\nSECTION Comment\nName "{name}"\nEND\n\n')
        out.write(f"SECTION Graph\nNodes {self.vertex_count}\nEdges {len(self.links)}\n")
        for u, v, price in sorted((number[u], number[v], price) for (u, v), price in self.links.items()):
            out.write(f"E {u} {v} {price}\n")
        out.write(f"END\n\nSECTION Terminals\nTerminals {len(self.towns)}\n")
        out.writelines(f"T {v}\n" for v in sorted(number[town] for town in self.towns))
        out.write("END\n\nEOF\n")


# Price structures


@kind
def volume(m, size):
    """A hub's rent grows with the number of towns that it passes, so no hub is a bargain."""
    exchange, *towns = m.district(size)
    m.serve(towns, m.hubs(exchange, 1, 0), 1, 2 * FLAT)
    for hub in m.equipment(size // 2):
        passed = m.random.randint(4, 12)
        m.link(exchange, hub, 100 + 60 * passed)
        m.serve([hub], towns, passed)


@kind
def rivals(m, size):
    """Three wholesalers, each with its own hubs, its own rate and a fee for signing."""
    exchange, *towns = m.district(size)
    for rate, feed, fee in (1000, 600, 900), (995, 645, 1500), (1005, 565, 400):
        (contract,) = m.hubs(exchange, 1, fee)
        m.serve(towns, m.hubs(contract, size // 4, feed), 1, rate)


@kind
def pennies(m, size):
    """Leases cost a hundred million, and their quotes differ by a few units."""
    exchange, *towns = m.district(size, surcharge=10**9)
    m.serve(towns, m.hubs(exchange, size // 3, 6 * 10**7), price=10**8, spread=3)


@kind
def annuity(m, size):
    """Prices are the present values of contracts of three, five or seven years, to four decimals."""
    exchange, *towns = m.district(size)
    hubs = m.hubs(exchange, size // 3, 666.6667)
    for town in towns:
        for hub in m.some(hubs, 3):
            m.link(town, hub, m.random.choice((999.9871, 1000.0213, 1003.3333)))


@kind
def ports(m, size):
    """A wholesale mesh, where a line costs little and each end at a customer's town costs more."""
    towns = m.district(size)
    nodes, is_town = towns + m.equipment(3 * size), set(towns)
    for u in nodes:
        for v in m.some(nodes, 4):
            m.link(u, v, 300 * (1 + (u in is_town) + (v in is_town)) + m.random.randint(-15, 15))


@kind
def satellite(m, size):
    """A leased district, and one flat price at which any town in the country can reach a ground station."""
    exchange, _, _ = m.leased_district(size)
    m.serve(m.towns, m.hubs(exchange, 1, 20 * FLAT), 1, 1350)


# Ties and symmetry


@kind
def pairs(m, size):
    """Each town lies between two cabinets, and either can serve it."""
    exchange, *towns = m.district(size)
    m.serve(towns, m.hubs(exchange, size // 4), 2)


@kind
def landlords(m, size):
    """Every hub site is offered by two landlords, on the same terms but for one town each."""
    exchange, *towns = m.district(size)
    sites = [m.hubs(exchange, 2) for _ in range(size // 3 + 1)]
    for town in towns:
        for site in m.some(sites, 3):
            m.serve([town], site, 2)
    for site in sites:
        m.serve(site, towns, 1)


@kind
def rota(m, size):
    """A wavelength plan gives every hub the same pattern of towns, shifted by one."""
    exchange, *towns = m.district(size)
    pattern = m.some(range(len(towns)), 5)
    for shift, hub in enumerate(m.hubs(exchange, len(towns))):
        for offset in pattern:
            m.link(hub, towns[(shift + offset) % len(towns)], FLAT)


@kind
def cells(m, size):
    """Masts on a honeycomb. Each has the same backhaul, and reaches its own cell and the six around it."""
    exchange, *towns = m.district(size)
    side = math.ceil(math.sqrt(size))
    town_in = {divmod(i, side): town for i, town in enumerate(towns)}
    for (x, y), mast in zip(town_in, m.hubs(exchange, len(towns))):
        for dx, dy in (0, 0), (1, 0), (-1, 0), (0, 1), (0, -1), (1, -1), (-1, 1):
            if (x + dx, y + dy) in town_in and (dx == dy or m.random.random() < 0.9):
                m.link(mast, town_in[x + dx, y + dy], FLAT)


@kind
def patching(m, size):
    """Patch panels, cabled at random, where every cross-connect costs the same."""
    towns = m.district(size)
    panels = m.equipment(size)
    m.serve(towns, panels, 3, 500)
    m.serve(panels, panels, 1, 500)


# Existing cable, rings and grids


@kind
def brownfield(m, size):
    """A leased district with cable already in the ground: some feeds, drops and roads are free."""
    exchange, towns, hubs = m.leased_district(size)
    m.serve(m.some(hubs, size // 60), [exchange], 1, 0)
    m.serve(m.some(hubs, size // 40), hubs, 1, 0)
    m.serve(m.some(towns, size // 30), towns, 1, 0)
    for town in m.some(m.towns, TOWNS // 10):
        m.link(town, m.random.choice(m.roads_at[town]), 0)


@kind
def rings(m, size):
    """Cabinets stand on rings of six through the exchange, and each span is rented by itself."""
    exchange, *towns = m.district(size)
    cabinets = []
    for _ in range(size // 15 + 1):
        ring = m.equipment(6)
        cabinets += ring
        for u, v in zip([exchange] + ring, ring + [exchange]):
            m.link(u, v, 450)
    m.serve(towns, cabinets)


@kind
def downtown(m, size):
    """A street grid at one price a block, with corners closed for works. A town's duct meets one corner."""
    towns = m.district(size)
    corners = list(m.streets(math.ceil(math.sqrt(60 * size)), 40).values())
    closed = set(m.some(corners, len(corners) // 12))
    m.links = {ends: price for ends, price in m.links.items() if closed.isdisjoint(ends)}
    m.serve(towns, [v for v in corners if v not in closed], 1, 50)


@kind
def branches(m, size):
    """Each customer has three branches scattered over a street grid, and any one of them may be lit."""
    towns = m.district(size, surcharge=10**6)
    corners = m.streets(math.ceil(math.sqrt(8 * size)), 80, spread=40)
    m.serve(towns, list(corners.values()), 3, 10**5)


@kind
def splitters(m, size):
    """A passive network with three levels of splitters, each of which has a choice of parents."""
    exchange, *towns = m.district(size)
    level = m.hubs(exchange, size // 24, 900)
    for count, price in (size // 8, 600), (size // 3, 400):
        parents, level = level, m.equipment(max(1, count))
        m.serve(level, parents, 2, price)
    m.serve(towns, level)


# Many districts, large ones, and what couples them


@kind
def villages(m, size):
    """Twenty separate leased districts."""
    for _ in range(20):
        m.leased_district(size)


@kind
def sprawl(m, size):
    """One wide suburb, where a town may lease to four of its eight nearest hubs and short roads compete."""
    exchange, *towns = m.district(size, surcharge=700)
    sites = m.some(towns, size // 3 + 1)
    hub_at = dict(zip(sites, m.hubs(exchange, len(sites), 900)))
    for town in towns:
        m.serve([town], [hub_at[site] for site in m.closest(town, sites, 8)], 4)


@kind
def valley(m, size):
    """Eight leased districts in a row. Three towns of each can lease to one hub of the next."""
    districts = [m.leased_district(size) for _ in range(8)]
    for (_, towns, _), (_, _, hubs) in zip(districts, districts[1:]):
        m.serve(m.some(towns, 3), m.some(hubs, 1))


@kind
def hotels(m, size):
    """Six leased districts, and three carrier hotels that can feed some hubs of each at a discount."""
    districts = [m.leased_district(size) for _ in range(6)]
    hotels = m.hubs(districts[0][0], 3, 1200)
    for _, _, hubs in districts:
        m.serve(m.some(hubs, 6), hotels, 1, 450)


@kind
def oddities(m, size):
    """A leased district with a few one-off deals: between towns, between hubs, and to far-off places."""
    _, towns, hubs = m.leased_district(size)
    for ends, others, price in (towns, towns, 1100), (hubs, hubs, 1), (hubs, m.towns, 400), (towns, m.towns, 1200):
        m.serve(m.some(ends, 3), others, 1, price, spread=200)


@kind
def giants(m, size):
    """A few dear hubs pass many towns, and many cheap ones pass few."""
    exchange, *towns = m.district(size)
    hubs = m.equipment(size // 2 + 1)
    reach = [rank**-0.6 for rank in range(1, len(hubs) + 1)]
    for hub, share in zip(hubs, reach):
        m.link(exchange, hub, 50 * round(6 + 80 * share))
    for town in towns:
        m.serve([town], m.random.choices(hubs, reach, k=4), 4)


@kind
def metro(m, size):
    """One flat rate, far below any road, joins each town to four hubs. Only a third of the other towns are served."""
    exchange, *towns = m.district(size, surcharge=0)
    rate = m.random.choice((30, 60, 100, 150))
    m.serve(towns, m.hubs(exchange, size // 5, rate), 4, rate)
    m.towns = sorted(m.some(sorted(m.unclaimed), len(m.unclaimed) // 3) + towns + [exchange])


def main(arguments):
    if arguments == ["--list"]:
        for name, build in KINDS.items():
            print(f"{name:11} {build.__doc__}")
        return
    if len(arguments) != 3 or arguments[0] not in KINDS or not all(map(str.isdecimal, arguments[1:])):
        sys.exit(__doc__)
    name, size, seed = arguments[0], int(arguments[1]), int(arguments[2])
    if size < 2:
        sys.exit("a district needs at least two towns")
    country = Map(seed)
    KINDS[name](country, size)
    country.write(f"{name}-{size}-{seed}", sys.stdout)


if __name__ == "__main__":
    main(sys.argv[1:])
