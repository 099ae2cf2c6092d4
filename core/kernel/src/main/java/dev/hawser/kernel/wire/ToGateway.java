package dev.hawser.kernel.wire;

import dev.hawser.codegen.Wire.Big;
import dev.hawser.codegen.Wire.ByHand;
import dev.hawser.codegen.Wire.Copied;
import dev.hawser.codegen.Wire.Family;
import dev.hawser.codegen.Wire.Fixed;
import dev.hawser.codegen.Wire.Kind;
import dev.hawser.codegen.Wire.Longer;
import dev.hawser.codegen.Wire.OptionalField;
import dev.hawser.codegen.Wire.PlusOne;
import dev.hawser.codegen.Wire.Reader;
import dev.hawser.codegen.Wire.Via;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.KeyForm;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a process sends. Requests are numbered by the process, and each gets one reply or a {@code Failed}. */
@Family(
        value = Reader.GATEWAY,
        byHand = {1, 12, 13, 41, 42, 111, 120})
public sealed interface ToGateway extends Message {
    /** The oldest version that this release speaks. */
    int VERSION = Versions.CLIENT.oldest();

    /** A hello is sent before a version has been agreed, so its layout never changes again. */
    int FIRST_WITH_THIS_HELLO = 7;

    /** The most shares that a hello or a request to open may name. */
    int MAX_NAMED_SHARES = 4_096;

    /**
     * Starts a session.
     *
     * @param version the oldest version that the process speaks
     * @param cluster the cluster that the process has talked to before, or 0
     * @param view the process's view, below which no frame may take it
     * @param shares the shares of which it holds a copy at that view
     * @param bookmarks for each group, the furthest that any gateway has sent it
     * @param resumePoints where the downloads stand that it could not finish
     * @param newestVersion the newest that it speaks
     */
    @ByHand
    record Hello(
            int version,
            long cluster,
            String token,
            long view,
            List<Integer> shares,
            Role role,
            List<SignedBookmark> bookmarks,
            List<ResumePoint> resumePoints,
            int newestVersion)
            implements ToGateway {
        /** What the session is for. Each role has its own kind of message. */
        public enum Role {
            ORDINARY(1),
            /** It takes the admin right. It is served even while the gateway reaches no group, and may open every share. */
            OPERATOR(12),
            /** The process has another session for its frames. This one names only some shares, and gets only the frames that its turns and commits wait for. */
            SHORTCUT(111),
            /** The same, but the process may soon move its main session here. So the gateway also copies the shares' objects. */
            PRELOADING(13);

            private final int kind;

            Role(int kind) {
                this.kind = kind;
            }
        }

        public Hello(int version, long cluster, String token, long view, List<Integer> shares) {
            this(version, cluster, token, view, shares, Role.ORDINARY);
        }

        public Hello(int version, long cluster, String token, long view, List<Integer> shares, Role role) {
            this(version, cluster, token, view, shares, role, List.of(), List.of(), version);
        }

        public Hello as(Role other) {
            return new Hello(version, cluster, token, view, shares, other, bookmarks, resumePoints, newestVersion);
        }

        public Hello with(List<SignedBookmark> seen) {
            return new Hello(version, cluster, token, view, shares, role, seen, resumePoints, newestVersion);
        }

        public Hello resuming(List<ResumePoint> points) {
            return new Hello(version, cluster, token, view, shares, role, bookmarks, points, newestVersion);
        }

        public Hello speakingUpTo(int newest) {
            return new Hello(
                    version, cluster, token, view, shares, role, bookmarks, resumePoints, Math.max(version, newest));
        }

        /** Tells whether the process has another session for its frames. */
        public boolean isSecondSession() {
            return role == Role.SHORTCUT || role == Role.PRELOADING;
        }

        public boolean operator() {
            return role == Role.OPERATOR;
        }

        @Override
        public void write(ByteWriter out) {
            if (newestVersion > version) {
                out.writeByte(120).writeVarint(newestVersion);
            }
            if (!bookmarks.isEmpty()) {
                out.writeByte(41).writeList(bookmarks, SignedBookmark::write);
            }
            if (!resumePoints.isEmpty()) {
                out.writeByte(42).writeList(resumePoints, ResumePoint::write);
            }
            out.writeByte(role.kind)
                    .writeVarint(version)
                    .writeLong(cluster)
                    .writeString(token)
                    .writeVarint(view)
                    .writeInts(shares);
        }
    }

    /** A request that can change the directory. The gateway may answer it with a {@code Ticket}, and then waits for {@code Confirm}. */
    sealed interface Order extends Message {
        int request();
    }

    /**
     * Repeats an order with the ticket that a gateway has given it. However many copies of this arrive, it takes effect at most once. The
     * order is a whole {@code Open}, {@code Delete} or {@code Admin}, and is answered as such.
     */
    @Kind(50)
    record Confirm(@Copied Slice ticket, Order order) implements ToGateway {}

    /**
     * Asks for shares to join the view, all at one frame. The answer is {@code Opened}.
     *
     * @param filler from version 11. Unless it is 0, the shares that this creates are {@linkplain ClosedShare closed} under this number, and it opens such shares
     */
    @Kind(2)
    record Open(
            int request,
            List<String> names,
            boolean create,
            @Longer(180) @Fixed long filler) implements ToGateway, Order {
        public Open(int request, List<String> names, boolean create) {
            this(request, names, create, 0);
        }
    }

    /** Asks for the closed shares that the process may read, from version 11. */
    @Kind(181)
    record ListClosed(int request) implements ToGateway {}

    /** Lets applications use these closed shares, all at once, from version 11. The answer is {@code Done}. */
    @Kind(182)
    record EndFilling(int request, List<Integer> shares) implements ToGateway {}

    /** Pins an import's closed shares, or lets them lapse again, by giving them its other number, from version 12. The answer is {@code Done}. */
    @Kind(184)
    record SetFiller(
            int request, List<Integer> shares, @Fixed long filler) implements ToGateway {
        public static final int FIRST_VERSION = 12;
    }

    /**
     * Tells a share's leader that the holder of a lease is alive, or that it gives the lease up. It gets no answer. Send it several times
     * within the lease's time to live, and repeat it with {@code ends} until the note has gone.
     */
    @Kind(121)
    record KeepLease(String share, @Fixed long token, boolean ends) implements ToGateway {}

    /**
     * Lets frames leave out the other keys of whichever share has the name, from now on. An empty list asks for all keys again. It gets no
     * answer, and the gateway may send more all the same.
     *
     * @param forms frames also keep the keys that do not fit their collection's form or Java's spelling of times, and one key that fits the form
     */
    @Kind(92)
    record Narrow(
            String share,
            List<KeyRange> ranges,
            @Longer(173) List<KeyForm> forms) implements ToGateway {
        public Narrow(String share, List<KeyRange> ranges) {
            this(share, ranges, List.of());
        }
    }

    /**
     * Has the next frame bring a {@code FormUse} for each of these, unless the gateway has no room or is still busy with the last such
     * message. A gateway that has not kept a {@code Narrow} sends no {@code Forms}, and must be asked. Repeat it if a frame answers a later
     * probe first.
     */
    @Kind(243)
    record AskForms(List<Sought> forms) implements ToGateway {
        /** A form in a share that the frames carry. */
        public record Sought(int share, KeyForm form) {}
    }

    /** Takes a share out of the view. Frames already under way may still mention it. */
    @Kind(3)
    record Close(int share) implements ToGateway {}

    /**
     * Takes shares out of the session's frames, so that those can move on without them. Pulses still name them while their group
     * cannot be reached, and {@code Reopen} brings them back.
     */
    @Kind(28)
    record SetAside(List<Integer> shares) implements ToGateway {}

    /**
     * Opens shares of which the process has kept old copies. It is answered like {@code Open}, and the frame brings what has changed since.
     * Those that have been deleted are left out, after a {@code Deleted}.
     *
     * @param views for each share, the view at which the copy was left, or 0 for an empty copy
     */
    @Kind(29)
    record Reopen(int request, List<Integer> shares, List<Long> views) implements ToGateway {}

    /** A request about the history, or about its consumers. */
    sealed interface FeedRequest extends Message {
        int request();
    }

    /** Finds a consumer, from version 11. The answer is {@code Consumers}, and lists none if it is missing. */
    @Kind(87)
    record ResumeFeed(int request, String consumer, String pattern) implements ToGateway, FeedRequest {
        public static final int FIRST_VERSION = 11;
    }

    /**
     * Creates a consumer, from version 11, at the present or else at the oldest commit that is retained. The answer is {@code Consumers}, and
     * lists none if the name is taken.
     *
     * @param serial is drawn at random from 2^52 to 2^53 - 1, and kept in a repeat of the request, which so knows its own consumer
     */
    @Kind(88)
    record CreateFeed(int request, String consumer, String pattern, boolean fromNow, long serial)
            implements ToGateway, FeedRequest {}

    /**
     * Is version 10's way to find a consumer. It creates a missing one, unless the cluster was restored or has lost commits. The answer is
     * {@code Consumers}.
     */
    @Kind(80)
    record OpenFeed(int request, String consumer, String pattern, boolean fromNow) implements ToGateway, FeedRequest {}

    /**
     * Asks for what follows a position, and is answered by {@code FeedPage} or {@code NotRetained}. With 0 bytes, the page ends at the
     * position, and names the last commit before that. A search may name a collection, and give a text that holds each part of a key. The page
     * then lacks most other changes.
     */
    @Kind(81)
    record ReadFeed(
            int request,
            String pattern,
            HistoryPosition after,
            int maxBytes,
            @OptionalField(1) String collection,
            @OptionalField(2) String key)
            implements ToGateway, FeedRequest {
        public static final int SEARCH_VERSION = 11;

        public ReadFeed(int request, String pattern, HistoryPosition after, int maxBytes) {
            this(request, pattern, after, maxBytes, "", "");
        }
    }

    /** Raises the position that the cluster keeps for a consumer. The answer is {@code Consumers}. */
    @Kind(82)
    record KeepPosition(int request, String consumer, long serial, HistoryPosition position)
            implements ToGateway, FeedRequest {}

    /** Asks for the identity's consumers, or for all if it is an admin. The answer is {@code Consumers}. */
    @Kind(83)
    record ListConsumers(int request) implements ToGateway, FeedRequest {}

    /** The answer is {@code Consumers}. */
    @Kind(84)
    record RemoveConsumer(int request, String consumer, long serial) implements ToGateway, FeedRequest {}

    /**
     * Gives a cluster that is being restored from this backup one of the old cluster's consumers. Only an admin may send it. The answer is
     * {@code Consumers}.
     */
    @Kind(151)
    record RestoreConsumer(int request, @Fixed long backup, ConsumerEntry consumer) implements ToGateway, FeedRequest {}

    /**
     * Asks for some objects of a share that need not be open. The answer is {@code Fetched}. Without a generation, which is -1, it means
     * whichever share has the name.
     *
     * @param generation that of the share which is meant
     * @param time the answer holds at this time, unless its objects have been written since
     * @param latest whether the answer must also hold every commit that was confirmed before
     */
    @Kind(90)
    record Fetch(int request, String share, @PlusOne long generation, long time, boolean latest, Selection selection)
            implements ToGateway {
        public static final long ANY_GENERATION = -1;
    }

    /**
     * Asks for the cluster time that stands for a time of day. It is answered by {@code TimeFound} or {@code NotRetained}. With 0 it asks for
     * the start of the history.
     */
    @Kind(86)
    record FindTime(int request, long timeOfDayMicros) implements ToGateway, FeedRequest {}

    /**
     * Asks how far to read for all commits up to a cluster time. That is past a recovery's gap if some of them may be lost. It is answered by
     * {@code TimeFound}. Its time can lie beyond the present.
     */
    @Kind(236)
    record FindEnd(int request, long time) implements ToGateway, FeedRequest {}

    /**
     * Asks for the shares of a pattern, unless the directory still has the known version, and then for the groups' times. The answer is
     * {@code Present}. With the version 2^53 - 1, it may always leave the shares out.
     */
    @Kind(85)
    record AskPresent(int request, String pattern, long knownVersion) implements ToGateway, FeedRequest {
        /** As the known version, this says that the shares may be left out, so that the answer does not need the directory. */
        public static final long TIMES_ONLY = (1L << 53) - 1;
    }

    /**
     * Asks an index for the objects whose field has an encoded value, in the shares that the process may read. The answer is {@code Hits}.
     * With an empty value, an admin asks a unique index for some objects that have one value all the same. The value {@code 173 one:bytes
     * other:bytes} asks for either of two.
     */
    @Kind(91)
    record Find(int request, String index, @Copied Slice value) implements ToGateway {}

    /** Asks for the names of the shares that the process may read. The answer is {@code ShareNames}. */
    @Kind(4)
    record ListShares(int request, String prefix) implements ToGateway {}

    /**
     * Asks for a commit. It is answered with {@code Committed}, {@code Denied} or {@code Refused}. The label has at most 64 UTF-16 units.
     *
     * @param groups for each part, the group that the last {@code Moved} has named for its share, or 0 for the group in which the share was
     *     created. An empty list stands for zeros. Every copy of an attempt must have the same list
     * @param label what the application calls the transaction, or empty. It is logged with the commit
     */
    @Kind(5)
    record Submit(
            @Via(read = "readChecked") Attempt attempt,
            @Longer(34) List<Integer> groups,
            @Longer(36) String label) implements ToGateway {
        public static final int MAX_LABEL_CHARS = 64;

        public Submit(Attempt attempt, List<Integer> groups) {
            this(attempt, groups, "");
        }

        /** Submits an attempt none of whose shares has moved. */
        public Submit(Attempt attempt) {
            this(attempt, List.of());
        }
    }

    /**
     * Queues for a turn. The turn ends with the id's next {@code Submit}, {@code AskTurn} or {@code EndTurn}, or with its lease. The answer
     * is {@code TurnGranted}.
     *
     * @param turn rises with each turn that the id asks for
     * @param leaseMicros how long the process needs, from the gateway's grant until its attempt gets there
     * @param longMicros how long its body takes if the application has said that it is long, or else 0
     * @param patienceMicros how long it can wait behind others. If its turn has not come by then, it gets no answer
     */
    @Kind(6)
    record AskTurn(
            TxId id,
            int turn,
            @Big long rank,
            long leaseMicros,
            long longMicros,
            long patienceMicros,
            String label,
            List<Claim> claims)
            implements ToGateway {
        /** What a lease should have to spare, on top of twice what the process expects to need.  */
        public static final long SPARE_LEASE_MICROS = Micros.ofMillis(10);
    }

    /**
     * Goes right before a small {@code Submit} of the id. If that is denied because of a rival, this counts as an {@link AskTurn} for all
     * that the attempt used, at the rank of the denial. The turn is then on its way before the process has heard of its loss.
     */
    @Kind(110)
    record AskTurnIfDenied(TxId id, int turn, long leaseMicros, long patienceMicros) implements ToGateway {
        /** After a larger {@code Submit}, the turn is granted at once and holds nothing. */
        public static final int MAX_SUBMIT_BYTES = 4 << 10;
    }

    /** Gives up a turn, or a place in the queue for one. */
    @Kind(7)
    record EndTurn(TxId id) implements ToGateway {}

    /** Acknowledges outcomes of the id's origin without an attempt, as a process does when it closes. It gets no answer. */
    @Kind(21)
    record Acknowledge(TxId id, Acknowledgement acknowledgement) implements ToGateway {}

    /**
     * Asks for the outcome of an id, and makes sure that it is final. The answer is {@code Resolved}.
     *
     * @param attempt the number of the one attempt whose commit counts as the asker's, or 0
     * @param fingerprint that attempt's, as {@link dev.hawser.kernel.commit.Fingerprints} makes it
     */
    @Kind(8)
    record Resolve(
            int request,
            TxId id,
            @Longer(71) int attempt,
            @Copied Slice fingerprint) implements ToGateway {
        public Resolve(int request, TxId id) {
            this(request, id, 0, Slice.of(new byte[0]));
        }
    }

    /** Shows that the process is alive, and asks for proof of its view's age. Numbers rise, from 1. The answer is {@code Pulse}. */
    @Kind(9)
    record Probe(long number) implements ToGateway {}

    /** Says how many bytes the packets have had that the process has read in this session. It goes with each probe, and answers {@code AskReceipt}. */
    @Kind(26)
    record Receipt(long bytes) implements ToGateway {}

    /** Goes with a probe if a call has been refused as overload since the last one. Most are refused in the process, where no server sees it. */
    @Kind(35)
    record Overloaded() implements ToGateway {}

    /** Goes with a probe while the process is short of processor time, from version 12. For a second it then gets fewer and larger frames. */
    @Kind(44)
    record Busy() implements ToGateway {
        public static final int FIRST_VERSION = 12;
    }

    /**
     * Says that until its next probe the process may be silent for so much longer than usual, as its only thread is about to run a body. Ten
     * minutes count at most. It saves the session, but no turn.
     */
    @Kind(43)
    record MayFallSilent(long micros) implements ToGateway {}

    /** Replaces the session's token with a newer one of the same identity. A bad one is answered by {@code Goodbye}. */
    @Kind(10)
    record Renew(String token) implements ToGateway {}

    /** An operator's command, with its arguments in JSON. The answer is {@code AdminReply}. */
    @Kind(11)
    record Admin(int request, String command, String arguments) implements ToGateway, Order {}

    /** Answers {@code Closing}. The gateway ignores later attempts, and says goodbye once the earlier ones have their verdicts. */
    @Kind(16)
    record Leave() implements ToGateway {}

    /** Names the gateways to which the process would move. Until it has sent this, it is not referred. */
    @Kind(24)
    record MayMove(List<String> gateways) implements ToGateway {}

    /** Answers {@code Referral}: the process will not move. */
    @Kind(17)
    record Stay() implements ToGateway {}

    /** Says that the process has all its shares up to the view, from another session. Later frames start there. */
    @Kind(14)
    record Have(long view) implements ToGateway {}

    /** Asks for the newest entries of the session's shares, beyond a view that the process has. The answer is {@code Excerpt}. */
    @Kind(18)
    record AskExcerpt(long view) implements ToGateway {}

    /** Asks for a frame that reaches the time, as soon as there can be one. */
    @Kind(19)
    record Hurry(long time) implements ToGateway {}

    /**
     * From version 11, asks for a frame whenever the gateway has anything newer, as the process is about to have a turn. That lasts for 100
     * ms at most, and the next such message replaces it.
     *
     * @param through the view at which to stop, or 0 if that is not known yet
     * @param awaited from version 12, asks for just one frame, as soon as that can hold this write
     */
    @Kind(140)
    record KeepUp(long through, @OptionalField(1) @Nullable NextWrite awaited) implements ToGateway {
        public static final int AWAITED_VERSION = 12;

        public KeepUp(long through) {
            this(through, null);
        }
    }

    /**
     * Says how much longer a call awaits the verdict on an attempt. A gateway that holds the attempt back then refuses it in time. Send it
     * once a copy of an attempt has used a tenth of its time unanswered.
     */
    @Kind(201)
    record TimeLeft(TxId id, int attempt, long micros) implements ToGateway {}

    /** Says how long a turn that came by a shortcut had to wait for the process's other shares. */
    @Kind(20)
    record Waited(TxId id, long micros) implements ToGateway {}

    /**
     * Asks for the sole use of an id that another process has minted. It fails if anybody has committed, resolved or adopted the id. The
     * answer is {@code Adopted}.
     *
     * @param adopter a random number other than 0, by which a repeat of this request is told from a rival's
     */
    @Kind(15)
    record Adopt(int request, TxId id, @Fixed long adopter) implements ToGateway {}

    /** Asks which share has a name, and where it is. The answer is {@code Located}. */
    @Kind(32)
    record Locate(int request, String name) implements ToGateway {}

    /**
     * Deletes a share. It names the id, so that a repeat cannot reach a later share of the same name. The answer is {@code Done}.
     *
     * @param share 0 if no share has the name. That deletes nothing, but no earlier order can create the share afterwards
     * @param absentName the name in that case, and otherwise empty
     */
    @Kind(33)
    record Delete(int request, int share, String absentName) implements ToGateway, Order {
        public Delete(int request, int share) {
            this(request, share, "");
        }
    }

    /** Comes before each creation, so that no earlier deletion strikes these shares afterwards. The answer is {@code Done}. */
    @Kind(51)
    record Keep(int request, List<String> names) implements ToGateway {}

    /** Passes on the bookmarks that a shortcut has brought, so that the main session can watch over them too. */
    @Kind(40)
    record Bookmarks(@Via(read = "readList") List<SignedBookmark> bookmarks) implements ToGateway {}

    private static Hello readHelloWithVersions(ByteReader in) {
        int newest = in.readInt();
        int kind = in.readByte();
        return (kind == 41 ? readHelloWithBookmarks(in) : readHello(kind, in)).speakingUpTo(newest);
    }

    private static Hello readHelloWithBookmarks(ByteReader in) {
        List<SignedBookmark> bookmarks = SignedBookmark.readList(in);
        return readHello(in.readByte(), in).with(bookmarks);
    }

    private static Hello readHello(int kind, ByteReader in) {
        if (kind != 42) {
            return readBareHello(kind, in);
        }
        List<ResumePoint> points = in.readList(ResumePoint::read);
        return readBareHello(in.readByte(), in).resuming(points);
    }

    private static Hello readBareHello(int kind, ByteReader in) {
        for (Hello.Role role : Hello.Role.values()) {
            if (role.kind == kind) {
                return readHello(in).as(role);
            }
        }
        throw new MalformedException("a hello must follow its bookmarks and resume points");
    }

    private static Hello readHello(ByteReader in) {
        int version = in.readInt();
        if (version < FIRST_WITH_THIS_HELLO || version > Versions.CLIENT.newest()) {
            // The rest may have any layout, and the sender deserves to hear that its version is the trouble.
            return new Hello(version, 0, "", 0, List.of());
        }
        return new Hello(version, in.readLong(), in.readString(), in.readVarint(), in.readList(ByteReader::readInt));
    }

    @Override
    default void write(ByteWriter out) {
        ToGatewayCodec.write(this, out);
    }

    static ToGateway read(ByteReader in) {
        return ToGatewayCodec.read(in);
    }

    /** A hello comes before any agreement, so it keeps the forms in which it has grown. */
    static Hello readByHand(int kind, ByteReader in) {
        return switch (kind) {
            case 41 -> readHelloWithBookmarks(in);
            case 120 -> readHelloWithVersions(in);
            default -> readHello(kind, in);
        };
    }
}
