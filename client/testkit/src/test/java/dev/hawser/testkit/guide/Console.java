package dev.hawser.testkit.guide;

import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import java.io.IOException;

public class Console {
    public static void main(String[] args) throws IOException {
        try (Hawser hawser = Hawser.connect(args[0])) {
            SharedMap<String, Container> yard = hawser.create("yard/A").map("slots", Container.class);
            SharedMap<String, Container> ship = hawser.create("berth/1").map("slots", Container.class);

            hawser.watch((snapshot, changes) -> {
                System.out.println("yard " + yard.keys(snapshot) + ", ship " + ship.keys(snapshot));
            });
            System.in.read(); // Until Enter.
        }
    }
}
