package port;

import dev.hawser.Hawser;
import dev.hawser.MappingException;
import dev.hawser.Share;
import port.api.Ship;
import port.hidden.Secret;

public class Main {
    private record Crane(String name) {}

    public static void main(String[] args) throws Exception {
        try (Hawser hawser = Hawser.connect(args[0])) {
            Share berth = hawser.create("berth");
            var crane = berth.map("cranes", Crane.class).ref("1");
            var ship = berth.map("ships", Ship.class).ref("1");
            hawser.run(tx -> {
                crane.set(tx, new Crane("Goliath"));
                ship.set(tx, new Ship("Emma"));
            });
            System.out.println(hawser.read(crane::get));
            System.out.println(hawser.read(ship::get));
            berth.map("secrets", Secret.class);
        } catch (MappingException e) {
            System.out.println(e.getMessage());
        }
    }
}
