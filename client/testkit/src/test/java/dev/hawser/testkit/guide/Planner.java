package dev.hawser.testkit.guide;

import dev.hawser.Hawser;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.SharedMap;

public class Planner {
    public static void main(String[] args) throws OutcomeUnknownException {
        try (Hawser hawser = Hawser.connect(args[0])) {
            SharedMap<String, Container> yard = hawser.create("yard/A").map("slots", Container.class);
            SharedMap<String, Container> ship = hawser.create("berth/1").map("slots", Container.class);

            hawser.run(tx -> yard.put(tx, "A-12", new Container("MSKU1", Container.Status.IN_YARD, 21_000)));

            boolean moved = hawser.transact(tx -> {
                Container container = yard.get(tx, "A-12");
                if (container == null || ship.containsKey(tx, "bay-3")) {
                    return false;
                }
                yard.delete(tx, "A-12");
                ship.put(tx, "bay-3", container);
                return true;
            });
            System.out.println(moved ? "Moved." : "Bay 3 is taken.");
        }
    }
}
