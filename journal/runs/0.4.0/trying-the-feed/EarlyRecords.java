import dev.hawser.*;
import java.util.*;

/** An old program puts records that it read before it had met any unknown field. Each case has types of its own. */
public class EarlyRecords {
    public record Line(@Identity int number, String goods) {}
    public record Order(@Identity String id, List<Line> lines) {}
    public record NewLine(@Identity int number, String goods, String hazard) {}
    public record NewOrder(@Identity String id, List<NewLine> lines) {}
    public record A(String id) {}
    public record B(@Identity String id) {}
    public record C(@Identity String id) {}
    public record D(@Identity String id) {}
    public record New(String id, String seal) {}

    static Hawser h;
    static Share s;

    static <T, N> void trial(String name, Class<T> type, Class<N> newType, T plain, N rich, java.util.function.BiFunction<SharedMap<String, T>, T, java.util.function.Consumer<Transaction>> body) throws Exception {
        var old = s.map(name, type);
        var newer = s.map(name, newType);
        h.run(tx -> { old.overwrite(tx, "a", plain); newer.overwrite(tx, "b", rich); });
        T early = old.get(h.snapshot(), "a");
        try {
            h.run(body.apply(old, early));
            System.out.println(name + ": " + newer.entries(h.snapshot()));
        } catch (MappingException e) { System.out.println(name + ": refused"); }
    }

    public static void main(String[] a) throws Exception {
        h = Hawser.connect(a[0]);
        s = h.create("early");
        trial("swap, no identity", A.class, New.class, new A("1"), new New("2", "S"), (m, e) -> tx -> { m.put(tx, "a", m.get(tx, "b")); m.put(tx, "b", e); });
        trial("over another", B.class, New.class, new B("1"), new New("2", "S"), (m, e) -> tx -> m.put(tx, "b", e));
        trial("over its namesake", C.class, New.class, new C("1"), new New("1", "S"), (m, e) -> tx -> m.put(tx, "b", e));
        trial("beside its namesake", D.class, New.class, new D("1"), new New("1", "S"), (m, e) -> tx -> { m.get(tx, "b"); m.put(tx, "a", e); });
        trial("lines of two orders", Order.class, NewOrder.class, new Order("A", List.of(new Line(1, "milk"))), new NewOrder("B", List.of(new NewLine(1, "acid", "class 8"))),
                (m, e) -> tx -> { m.get(tx, "b"); m.put(tx, "a", e); });
        System.exit(0);
    }
}
