package dev.hawser.demo.harbour;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** What an area is called, and which slots it has. */
record Layout(String title, Kind kind, int rows, int bays) {
    enum Kind {
        BERTH,
        YARD,
        /** Only planners move containers in and out. */
        SIDING
    }

    /** Names each slot by its bay and row, as in {@code 07C}. */
    List<String> slots() {
        List<String> slots = new ArrayList<>();
        for (int bay = 1; bay <= bays; bay++) {
            for (int row = 0; row < rows; row++) {
                slots.add(String.format(Locale.ROOT, "%02d%c", bay, 'A' + row));
            }
        }
        return slots;
    }
}
