"""Writes two million containers in 380 shares, in a random order, as containers.jsonl and containers.csv."""

import json
import random


def main() -> None:
    dice = random.Random()
    with open("containers.jsonl", "w", encoding="utf-8") as lines, open("containers.csv", "w", encoding="utf-8") as table:
        table.write("slot,block,number,kind,weightKg,temp,vessel,port,hold,due\n")
        for number in range(2_000_000):
            slot, block = f"s{number:07}", f"{dice.randrange(380):03}"
            due = f"2027-01-{dice.randrange(1, 29):02}T10:{dice.randrange(60):02}:00Z"
            box: dict[str, object] = {
                "number": f"MSKU{number:07}",
                "kind": dice.choice(["DRY", "REEFER", "TANK"]),
                "weightKg": dice.randrange(2000, 30000),
                "temp": dice.randrange(-200, 200) / 10,
                "vessel": f"V{dice.randrange(40):02}",
                "port": "NLRTM",
                "hold": dice.random() < 0.1,
            }
            table.write(",".join([slot, block, *map(str, box.values()), due]) + "\n")
            value = {**box, "due": {"$instant": due}}
            lines.write(json.dumps({"share": f"yard/{block}", "collection": "slots", "key": slot, "value": value}) + "\n")


main()
