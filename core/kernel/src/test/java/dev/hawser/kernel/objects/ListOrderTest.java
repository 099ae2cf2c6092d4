package dev.hawser.kernel.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.keys.Cursor;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.TreeEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ListOrderTest {
    private static final Key LIST = Key.of("jobs");

    private final TreeEditor<byte[]> objects = new TreeEditor<>();
    private int changes;
    private final Workspace workspace = new TreeWorkspace(objects, (change, result) -> changes++);
    private final Effects effects = new Effects(workspace, 1, new TxId(0, 1, 1));

    @Test
    void followsAPlainListThroughRandomInsertsMovesAndRemovals() {
        var random = new Random(2);
        List<String> model = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            String element = "e" + random.nextInt(40);
            String anchor = "e" + random.nextInt(4);
            if (random.nextInt(4) == 0) {
                effects.apply(new Write.Unplace(LIST, Key.of(element)));
                model.remove(element);
            } else if (model.contains(anchor) && !anchor.equals(element)) {
                boolean after = random.nextBoolean();
                place(element, after ? Write.Where.AFTER : Write.Where.BEFORE, anchor, false);
                model.remove(element);
                model.add(model.indexOf(anchor) + (after ? 1 : 0), element);
            } else {
                boolean first = random.nextBoolean();
                place(element, first ? Write.Where.FIRST : Write.Where.LAST, "", false);
                model.remove(element);
                model.add(first ? 0 : model.size(), element);
            }
            assertThat(order()).isEqualTo(model);
        }
    }

    @Test
    void makesRoomCheaplyWhenOneGapIsUsedAgainAndAgain() {
        place("head", Write.Where.LAST, "", false);
        List<String> model = new ArrayList<>(List.of("head"));
        for (int i = 0; i < 5000; i++) {
            place("e" + i, Write.Where.AFTER, "head", false);
            model.add(1, "e" + i);
        }

        assertThat(order()).isEqualTo(model);
        assertThat(changes).isLessThan(5000 * 100);
    }

    @Test
    void aMoveDoesNothingIfItsElementOrAnchorIsGone() {
        place("a", Write.Where.LAST, "", false);
        place("b", Write.Where.LAST, "", false);

        place("gone", Write.Where.FIRST, "", true);
        place("a", Write.Where.AFTER, "gone", true);

        assertThat(order()).containsExactly("a", "b");
    }

    @Test
    void rubbishUnderThePrefixDoesNotTripIt() {
        var order = new ListOrder(LIST);
        workspace.apply(new Change.Put(order.positions().from().plus(new byte[] {-1}), Fields.NONE));
        workspace.apply(new Change.Put(order.positions().from().plus(new byte[] {0, 1}), Fields.NONE));
        workspace.apply(new Change.Put(order.keyOf(Key.of("a")), Counter.holding(Long.MIN_VALUE)));

        for (Write.Where where : Write.Where.values()) {
            place("b", where, "a", false);
        }

        assertThat(order()).containsOnlyOnce("b");
    }

    private void place(String element, Write.Where where, String anchor, boolean moveOnly) {
        effects.apply(new Write.Place(LIST, Key.of(element), where, Key.of(anchor), moveOnly));
    }

    private List<String> order() {
        List<String> elements = new ArrayList<>();
        for (Cursor<byte[]> cursor = objects.scan(new ListOrder(LIST).positions()); cursor.next(); ) {
            elements.add(ListOrder.elementIn(cursor.value()).toString());
        }
        return elements;
    }
}
