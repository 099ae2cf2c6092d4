package dev.hawser.demo.harbour;

import dev.hawser.Transaction;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** The containers that the port starts with, and must keep. */
final class Stock {
    private static final List<String> LINES = List.of("Harborline", "Norvik", "Pacifica", "Meridian", "Tasman");
    private static final double YARD_FILL = 0.62;
    private static final double OTHER_FILL = 0.4;
    private static final int ONE_REFRIGERATED_IN = 7;

    private Stock() {}

    /** Fills the areas, the same way each time, and returns the containers' numbers. */
    static Set<String> load(Transaction tx, List<Area> areas) {
        var random = new Random(1);
        Set<String> numbers = new TreeSet<>();
        for (Area area : areas) {
            area.about().put(tx, "layout", area.layout());
            List<String> slots = area.layout().slots();
            Collections.shuffle(slots, random);
            double fill = area.layout().kind() == Layout.Kind.YARD ? YARD_FILL : OTHER_FILL;
            for (String slot : slots.subList(0, (int) (slots.size() * fill))) {
                Box box = box(numbers.size(), random);
                numbers.add(box.number());
                area.slots().put(tx, slot, box);
            }
        }
        return numbers;
    }

    private static Box box(int serial, RandomGenerator random) {
        String line = LINES.get(random.nextInt(LINES.size()));
        String number =
                line.substring(0, 3).toUpperCase(Locale.ROOT) + "U " + random.nextInt(100, 1000) + (100 + serial);
        Double celsius = random.nextInt(ONE_REFRIGERATED_IN) == 0 ? -18.0 : null;
        return new Box(number, line, 100 * random.nextInt(40, 300), celsius, "Gate");
    }
}
