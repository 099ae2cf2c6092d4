"""Restacks a yard for loading: up to 2,000 containers go to the block by the quay, heaviest first, in one commit."""
import sys

from hawser import Hawser, KeyOccupied, Map, Transaction

yard, quay = Map("port/yard", "slots"), Map("port/quay", "slots")


def restack(hawser: Hawser) -> int:
    now = hawser.snapshot()
    boxes, taken = yard.items(now), quay.items(now)
    heaviest = sorted(boxes, key=lambda slot: -boxes[slot]["weightKg"])
    free = (slot for slot in map("Q-{:04}".format, range(2000)) if slot not in taken)
    plan = list(zip(heaviest, free))

    def carry_out(tx: Transaction) -> int:
        # A container that has changed since the plan was made stays where it is.
        return sum(yard.move(tx, slot, quay, to) for slot, to in plan if yard.get(tx, slot) == boxes[slot])

    try:
        return hawser.transact(carry_out, label="restack")
    except KeyOccupied:
        return restack(hawser)


with Hawser(sys.argv[1], watch="port/*") as connection:
    print(restack(connection), "containers have been moved.")
