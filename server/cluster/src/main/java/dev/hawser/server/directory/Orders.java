package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Problem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the directory remembers of its latest orders. It is immutable.
 *
 * <p>Copies of an order can wait anywhere for any time: in the socket of a paused gateway, or between two servers. So each order has a
 * {@link Ticket}, and is judged here, where it is applied:
 *
 * <ul>
 *   <li>A copy of an order that has been decided changes nothing, and gets the same answer, even if that was a refusal.
 *   <li>An order lapses if another on the same <em>subject</em> has been decided since its ticket was drawn. Every order makes a new version
 *       of the directory, so the ticket's version tells. No copy of it can then take effect, and a giver who still waits gets a new ticket.
 *   <li>An order that is older than this memory is never carried out.
 * </ul>
 *
 * @param forgottenThrough the highest version that a forgotten order has made
 * @param deletionsForgottenThrough the same, for the orders that have deleted a share
 */
public record Orders(long forgottenThrough, long deletionsForgottenThrough, List<Decision> decisions) {
    /** The subject of all operators' commands. */
    public static final String OPERATOR = "operator";

    /** The subject of the planner's steps. They also give way to operators' commands. */
    public static final String PLANNER = "planner";

    /** For an order that makes no other lapse. */
    public static final String NO_SUBJECT = "";

    /** The answer to an order that has had no effect, and never will with this ticket. */
    public static final Problem LAPSED =
            new Problem(Problem.Code.TRY_ELSEWHERE, "the order came too late, or another has overtaken it");

    static final int REMEMBERED = 4_096;

    private static final String SHARE = "share ";

    /** An order that has been carried out or refused, and the version that it made. */
    public record Decision(
            long id, long version, String subject, @Nullable Problem refusal) {
        void write(ByteWriter out) {
            out.writeLong(id).writeVarint(version).writeString(subject).writeBoolean(refusal != null);
            if (refusal != null) {
                refusal.write(out);
            }
        }

        static Decision read(ByteReader in) {
            return new Decision(
                    in.readLong(), in.readVarint(), in.readString(), in.readBoolean() ? Problem.read(in) : null);
        }
    }

    /** Returns the subject of an order to delete a share. An order to create it gives way to those. */
    public static String aboutShare(String name) {
        return SHARE + name;
    }

    /**
     * Returns the subject of an order to delete a share that was not found. Only creations give way to it, since it takes fewer rights than
     * a deletion, and could else keep one out for ever. No share's name has a star.
     */
    public static String aboutAbsentShare(String name) {
        return SHARE + name + "*";
    }

    /** Returns the subject of what a server says of itself. */
    public static String aboutServer(int id) {
        return "server " + id;
    }

    /** Returns a memory that begins after this version. */
    static Orders after(long version) {
        return new Orders(version, version, List.of());
    }

    @Nullable
    Decision decisionOn(Ticket ticket) {
        return decisions.stream()
                .filter(decision -> decision.id == ticket.id())
                .findAny()
                .orElse(null);
    }

    /** Refuses an order on which no decision is remembered, if it comes too late for this version of the directory. */
    void admit(Command.Ordered order, long version) {
        long drawn = order.ticket().version();
        Set<String> rivals = rivalsOf(order);
        boolean overtaken =
                decisions.stream().anyMatch(decision -> decision.version > drawn && rivals.contains(decision.subject));
        boolean forgotten = drawn < forgottenThrough || drawn > version;
        if (forgotten && !isHarmlessTwice(order, overtaken)) {
            throw new Refusal(
                    Problem.Code.UNAVAILABLE, "the directory no longer knows whether it has carried the order out");
        }
        if (forgotten || overtaken) {
            throw new Refusal(LAPSED.code(), LAPSED.text());
        }
    }

    /** A deletion names an id, which is never used again. A second creation does nothing unless one of its shares has been deleted. */
    private boolean isHarmlessTwice(Command.Ordered order, boolean overtaken) {
        return order.command() instanceof Command.CreateShares
                ? !overtaken && order.ticket().version() >= deletionsForgottenThrough
                : order.subject().startsWith(SHARE);
    }

    private static Set<String> rivalsOf(Command.Ordered order) {
        Set<String> rivals = new HashSet<>();
        // An order that changes nothing only makes others lapse, and many of those must not hold each other up.
        if (!order.subject().equals(NO_SUBJECT) && !(order.command() instanceof Command.Fence)) {
            rivals.add(order.subject());
        }
        if (order.subject().equals(PLANNER)) {
            rivals.add(OPERATOR);
        }
        if (order.command() instanceof Command.CreateShares creation) {
            for (String name : creation.names()) {
                rivals.add(aboutShare(name));
                rivals.add(aboutAbsentShare(name));
            }
        }
        return rivals;
    }

    Orders with(Decision decision) {
        List<Decision> more = new ArrayList<>(decisions);
        more.add(decision);
        if (more.size() <= REMEMBERED) {
            return new Orders(forgottenThrough, deletionsForgottenThrough, more);
        }
        Decision oldest = more.remove(0);
        return new Orders(
                oldest.version, oldest.subject.startsWith(SHARE) ? oldest.version : deletionsForgottenThrough, more);
    }

    void write(ByteWriter out) {
        out.writeVarint(forgottenThrough).writeVarint(deletionsForgottenThrough).writeList(decisions, Decision::write);
    }

    static Orders read(ByteReader in) {
        return new Orders(in.readVarint(), in.readVarint(), in.readList(Decision::read));
    }
}
