package dev.hawser.kernel.wire;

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
import java.util.function.Function;

/** What a process sends. Requests are numbered by the process, and each gets one reply or a {@code Failed}. */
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

    /** Repeats an order with the ticket that a gateway has given it. However many copies of this arrive, it takes effect at most once. */
    record Confirm(Slice ticket, Order order) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            order.write(out.writeByte(50).writeSlice(ticket));
        }
    }

    /**
     * Asks for shares to join the view, all at one frame.
     *
     * @param filler unless it is 0, the shares that this creates are {@linkplain ClosedShare closed} under this number, and it opens such shares
     */
    record Open(int request, List<String> names, boolean create, long filler) implements ToGateway, Order {
        public Open(int request, List<String> names, boolean create) {
            this(request, names, create, 0);
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(filler == 0 ? 2 : 180)
                    .writeVarint(request)
                    .writeStrings(names)
                    .writeBoolean(create);
            if (filler != 0) {
                out.writeLong(filler);
            }
        }
    }

    /** Asks for the closed shares that the process may read. */
    record ListClosed(int request) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(181).writeVarint(request);
        }
    }

    /** Lets applications use these closed shares, all at once. The answer is {@code Done}. */
    record EndFilling(int request, List<Integer> shares) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(182).writeVarint(request).writeInts(shares);
        }
    }

    /** Tells a share's leader that the holder of a lease is alive, or that it gives the lease up. It gets no answer. */
    record KeepLease(String share, long token, boolean ends) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(121).writeString(share).writeLong(token).writeBoolean(ends);
        }
    }

    /**
     * Lets frames leave out the other keys of whichever share has the name, from now on. An empty list asks for all keys again. It gets no
     * answer, and the gateway may send more all the same.
     *
     * @param forms the keys that do not fit these are not left out
     */
    record Narrow(String share, List<KeyRange> ranges, List<KeyForm> forms) implements ToGateway {
        public Narrow(String share, List<KeyRange> ranges) {
            this(share, ranges, List.of());
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(forms.isEmpty() ? 92 : 173).writeString(share).writeList(ranges, KeyRange::write);
            if (!forms.isEmpty()) {
                out.writeList(forms, KeyForm::write);
            }
        }
    }

    /** Has the next frame bring a {@code FormUse} for each of these, unless the gateway has no room or is still busy with the last such message. */
    record AskForms(List<Sought> forms) implements ToGateway {
        /** A form in a share that the frames carry. */
        public record Sought(int share, KeyForm form) {
            void write(ByteWriter out) {
                form.write(out.writeVarint(share));
            }

            static Sought read(ByteReader in) {
                return new Sought(in.readInt(), KeyForm.read(in));
            }
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(243).writeList(forms, Sought::write);
        }
    }

    /** Takes a share out of the view. Frames already under way may still mention it. */
    record Close(int share) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(3).writeVarint(share);
        }
    }

    /**
     * Takes shares out of the session's frames, so that those can move on without them. Pulses still name them while their group
     * cannot be reached, and {@code Reopen} brings them back.
     */
    record SetAside(List<Integer> shares) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(28).writeInts(shares);
        }
    }

    /**
     * Opens shares of which the process has kept old copies. It is answered like {@code Open}, and the frame brings what has changed since.
     * Those that have been deleted are left out, after a {@code Deleted}.
     *
     * @param views for each share, the view at which the copy was left, or 0 for an empty copy
     */
    record Reopen(int request, List<Integer> shares, List<Long> views) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(29)
                    .writeVarint(request)
                    .writeInts(shares)
                    .writeList(views, (Long view, ByteWriter list) -> list.writeVarint(view));
        }
    }

    /** A request about the history, or about its consumers. */
    sealed interface FeedRequest extends Message {
        int request();
    }

    /** Finds a consumer. The answer lists none if it is missing. */
    record ResumeFeed(int request, String consumer, String pattern) implements ToGateway, FeedRequest {
        public static final int FIRST_VERSION = 11;

        @Override
        public void write(ByteWriter out) {
            out.writeByte(87).writeVarint(request).writeString(consumer).writeString(pattern);
        }
    }

    /**
     * Creates a consumer, at the present or else at the oldest commit that is retained. The answer lists none if the name is taken.
     *
     * @param serial is drawn at random, so that a repeat of the request knows its own consumer
     */
    record CreateFeed(int request, String consumer, String pattern, boolean fromNow, long serial)
            implements ToGateway, FeedRequest {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(88)
                    .writeVarint(request)
                    .writeString(consumer)
                    .writeString(pattern)
                    .writeBoolean(fromNow)
                    .writeVarint(serial);
        }
    }

    /** Is version 10's way to find a consumer. It creates a missing one, unless the cluster may have lost that. */
    record OpenFeed(int request, String consumer, String pattern, boolean fromNow) implements ToGateway, FeedRequest {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(80)
                    .writeVarint(request)
                    .writeString(consumer)
                    .writeString(pattern)
                    .writeBoolean(fromNow);
        }
    }

    /** Asks for what follows a position, and is answered by {@code FeedPage} or {@code NotRetained}. */
    record ReadFeed(int request, String pattern, HistoryPosition after, int maxBytes)
            implements ToGateway, FeedRequest {
        @Override
        public void write(ByteWriter out) {
            after.write(out.writeByte(81).writeVarint(request).writeString(pattern));
            out.writeVarint(maxBytes);
        }
    }

    /** Raises the position that the cluster keeps for a consumer. */
    record KeepPosition(int request, String consumer, long serial, HistoryPosition position)
            implements ToGateway, FeedRequest {
        @Override
        public void write(ByteWriter out) {
            position.write(
                    out.writeByte(82).writeVarint(request).writeString(consumer).writeVarint(serial));
        }
    }

    /** Asks for the identity's consumers, or for all if it is an admin. */
    record ListConsumers(int request) implements ToGateway, FeedRequest {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(83).writeVarint(request);
        }
    }

    record RemoveConsumer(int request, String consumer, long serial) implements ToGateway, FeedRequest {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(84).writeVarint(request).writeString(consumer).writeVarint(serial);
        }
    }

    /** Gives a cluster that is being restored from this backup one of the old cluster's consumers. */
    record RestoreConsumer(int request, long backup, ConsumerEntry consumer) implements ToGateway, FeedRequest {
        @Override
        public void write(ByteWriter out) {
            consumer.write(out.writeByte(151).writeVarint(request).writeLong(backup));
        }
    }

    /**
     * Asks for some objects of a share that need not be open. The answer is {@code Fetched}.
     *
     * @param generation that of the share which is meant, or {@link #ANY_GENERATION}
     * @param time the answer holds at this time, unless its objects have been written since
     * @param latest whether the answer must also hold every commit that was confirmed before
     */
    record Fetch(int request, String share, long generation, long time, boolean latest, Selection selection)
            implements ToGateway {
        public static final long ANY_GENERATION = -1;

        @Override
        public void write(ByteWriter out) {
            out.writeByte(90).writeVarint(request).writeString(share).writeVarint(generation + 1);
            selection.write(out.writeVarint(time).writeBoolean(latest));
        }
    }

    /** Asks for the cluster time that stands for a time of day. It is answered by {@code TimeFound} or {@code NotRetained}. */
    record FindTime(int request, long timeOfDayMicros) implements ToGateway, FeedRequest {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(86).writeVarint(request).writeVarint(timeOfDayMicros);
        }
    }

    /**
     * Asks how far to read for all commits up to a cluster time. That is past a recovery's gap if some of them may be lost. It is answered by
     * {@code TimeFound}.
     */
    record FindEnd(int request, long time) implements ToGateway, FeedRequest {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(236).writeVarint(request).writeVarint(time);
        }
    }

    /** Asks for the shares of a pattern, unless the directory still has the known version, and then for the groups' times. */
    record AskPresent(int request, String pattern, long knownVersion) implements ToGateway, FeedRequest {
        /** As the known version, this says that the shares may be left out, so that the answer does not need the directory. */
        public static final long TIMES_ONLY = (1L << 53) - 1;

        @Override
        public void write(ByteWriter out) {
            out.writeByte(85).writeVarint(request).writeString(pattern).writeVarint(knownVersion);
        }
    }

    /**
     * Asks an index for the objects whose field has an encoded value, in the shares that the process may read. The answer is {@code Hits}.
     * With an empty value, an admin asks a unique index for some objects that have one value all the same.
     */
    record Find(int request, String index, Slice value) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(91).writeVarint(request).writeString(index).writeSlice(value);
        }
    }

    /** Asks for the names of the shares that the process may read. */
    record ListShares(int request, String prefix) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(4).writeVarint(request).writeString(prefix);
        }
    }

    /**
     * Asks for a commit. It is answered with {@code Committed}, {@code Denied} or {@code Refused}.
     *
     * @param groups for each part, the group that the last {@code Moved} has named for its share, or 0 for the group in which the share was
     *     created. An empty list stands for zeros. Every copy of an attempt must have the same list
     * @param label what the application calls the transaction, or empty. It is logged with the commit
     */
    record Submit(Attempt attempt, List<Integer> groups, String label) implements ToGateway {
        public static final int MAX_LABEL_CHARS = 64;

        public Submit(Attempt attempt, List<Integer> groups) {
            this(attempt, groups, "");
        }

        /** Submits an attempt none of whose shares has moved. */
        public Submit(Attempt attempt) {
            this(attempt, List.of());
        }

        @Override
        public void write(ByteWriter out) {
            if (!label.isEmpty()) {
                attempt.write(out.writeByte(36));
                out.writeInts(groups).writeString(label);
            } else if (!groups.isEmpty()) {
                attempt.write(out.writeByte(34));
                out.writeInts(groups);
            } else {
                attempt.write(out.writeByte(5));
            }
        }
    }

    /**
     * Queues for a turn. The turn ends with the id's next {@code Submit}, {@code AskTurn} or {@code EndTurn}, or with
     * its lease.
     *
     * @param request rises with each turn that the id asks for
     * @param leaseMicros how long the process needs, from the gateway's grant until its attempt gets there
     * @param longMicros how long its body takes if the application has said that it is long, or else 0
     * @param patienceMicros how long it can wait behind others. If its turn has not come by then, it gets no answer
     */
    record AskTurn(
            TxId id,
            int request,
            long rank,
            long leaseMicros,
            long longMicros,
            long patienceMicros,
            String label,
            List<Claim> claims)
            implements ToGateway {
        /** What a lease should have to spare, on top of twice what the process expects to need.  */
        public static final long SPARE_LEASE_MICROS = Micros.ofMillis(10);

        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(6));
            out.writeVarint(request)
                    .writeVarint(rank)
                    .writeVarint(leaseMicros)
                    .writeVarint(longMicros)
                    .writeVarint(patienceMicros)
                    .writeString(label)
                    .writeList(claims, Claim::write);
        }
    }

    /**
     * Goes right before a small {@code Submit} of the id. If that is denied because of a rival, this counts as an {@link AskTurn} for all
     * that the attempt used, at the rank of the denial. The turn is then on its way before the process has heard of its loss.
     */
    record AskTurnIfDenied(TxId id, int request, long leaseMicros, long patienceMicros) implements ToGateway {
        /** After a larger {@code Submit}, the turn is granted at once and holds nothing. */
        public static final int MAX_SUBMIT_BYTES = 4 << 10;

        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(110));
            out.writeVarint(request).writeVarint(leaseMicros).writeVarint(patienceMicros);
        }
    }

    /** Gives up a turn, or a place in the queue for one. */
    record EndTurn(TxId id) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(7));
        }
    }

    /** Acknowledges outcomes of the id's origin without an attempt, as a process does when it closes. It gets no answer. */
    record Acknowledge(TxId id, Acknowledgement acknowledgement) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(21));
            acknowledgement.write(out);
        }
    }

    /**
     * Asks for the outcome of an id, and makes sure that it is final.
     *
     * @param attempt the number of the one attempt whose commit counts as the asker's, or 0
     * @param fingerprint that attempt's, as {@link dev.hawser.kernel.commit.Fingerprints} makes it
     */
    record Resolve(int request, TxId id, int attempt, Slice fingerprint) implements ToGateway {
        public Resolve(int request, TxId id) {
            this(request, id, 0, Slice.of(new byte[0]));
        }

        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(attempt == 0 ? 8 : 71).writeVarint(request));
            if (attempt != 0) {
                out.writeVarint(attempt).writeSlice(fingerprint);
            }
        }
    }

    /** Shows that the process is alive, and asks for proof of its view's age. Numbers rise, from 1. */
    record Probe(long number) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(9).writeVarint(number);
        }
    }

    /** Says how many bytes the packets have had that the process has read in this session. It goes with each probe, and answers {@code AskReceipt}. */
    record Receipt(long bytes) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(26).writeVarint(bytes);
        }
    }

    /** Goes with a probe if a call has been refused as overload since the last one. Most are refused in the process, where no server sees it. */
    record Overloaded() implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(35);
        }
    }

    /** Says that until its next probe the process may be silent for so much longer than usual, as its only thread is about to run a body. */
    record MayFallSilent(long micros) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(43).writeVarint(micros);
        }
    }

    /** Replaces the session's token with a newer one of the same identity. */
    record Renew(String token) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(10).writeString(token);
        }
    }

    /** An operator's command, with its arguments in JSON. */
    record Admin(int request, String command, String arguments) implements ToGateway, Order {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(11).writeVarint(request).writeString(command).writeString(arguments);
        }
    }

    /** Answers {@code Closing}. The gateway ignores later attempts, and says goodbye once the earlier ones have their verdicts. */
    record Leave() implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(16);
        }
    }

    /** Names the gateways to which the process would move. Until it has sent this, it is not referred. */
    record MayMove(List<String> gateways) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(24).writeStrings(gateways);
        }
    }

    /** Answers {@code Referral}: the process will not move. */
    record Stay() implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(17);
        }
    }

    /** Says that the process has all its shares up to the view, from another session. Later frames start there. */
    record Have(long view) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(14).writeVarint(view);
        }
    }

    /** Asks for the newest entries of the session's shares, beyond a view that the process has. The answer is {@code Excerpt}. */
    record AskExcerpt(long view) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(18).writeVarint(view);
        }
    }

    /** Asks for a frame that reaches the time, as soon as there can be one. */
    record Hurry(long time) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(19).writeVarint(time);
        }
    }

    /** Says how much longer a call awaits the verdict on an attempt. A gateway that holds the attempt back then refuses it in time. */
    record TimeLeft(TxId id, int attempt, long micros) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(201));
            out.writeVarint(attempt).writeVarint(micros);
        }
    }

    /** Says how long a turn that came by a shortcut had to wait for the process's other shares. */
    record Waited(TxId id, long micros) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(20));
            out.writeVarint(micros);
        }
    }

    /**
     * Asks for the sole use of an id that another process has minted. It fails if anybody has committed, resolved or
     * adopted the id.
     *
     * @param adopter a random number other than 0, by which a repeat of this request is told from a rival's
     */
    record Adopt(int request, TxId id, long adopter) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            id.write(out.writeByte(15).writeVarint(request));
            out.writeLong(adopter);
        }
    }

    /** Asks which share has a name, and where it is. The answer is {@code Located}. */
    record Locate(int request, String name) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(32).writeVarint(request).writeString(name);
        }
    }

    /**
     * Deletes a share. It names the id, so that a repeat cannot reach a later share of the same name. The answer is {@code Done}.
     *
     * @param share 0 if no share has the name. That deletes nothing, but no earlier order can create the share afterwards
     * @param absentName the name in that case, and otherwise empty
     */
    record Delete(int request, int share, String absentName) implements ToGateway, Order {
        public Delete(int request, int share) {
            this(request, share, "");
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(33).writeVarint(request).writeVarint(share).writeString(absentName);
        }
    }

    /** Comes before each creation, so that no earlier deletion strikes these shares afterwards. The answer is {@code Done}. */
    record Keep(int request, List<String> names) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(51).writeVarint(request).writeStrings(names);
        }
    }

    /** Passes on the bookmarks that a shortcut has brought, so that the main session can watch over them too. */
    record Bookmarks(List<SignedBookmark> bookmarks) implements ToGateway {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(40).writeList(bookmarks, SignedBookmark::write);
        }
    }

    static ToGateway read(ByteReader in) {
        return read(in, Attempt::read);
    }

    static ToGateway read(ByteReader in, Function<ByteReader, Attempt> readAttempt) {
        int kind = in.readByte();
        return switch (kind) {
            case 1, 12, 13, 42, 111 -> readHello(kind, in);
            case 40 -> new Bookmarks(SignedBookmark.readList(in));
            case 41 -> readHelloWithBookmarks(in);
            case 120 -> readHelloWithVersions(in);
            case 2, 11, 33, 180 -> (ToGateway) readOrder(kind, in);
            case 181 -> new ListClosed(in.readInt());
            case 182 -> new EndFilling(in.readInt(), in.readList(ByteReader::readInt));
            case 121 -> new KeepLease(in.readString(), in.readLong(), in.readBoolean());
            case 173 -> new Narrow(in.readString(), in.readList(KeyRange::read), in.readList(KeyForm::read));
            case 92 -> new Narrow(in.readString(), in.readList(KeyRange::read));
            case 243 -> new AskForms(in.readList(AskForms.Sought::read));
            case 3 -> new Close(in.readInt());
            case 4 -> new ListShares(in.readInt(), in.readString());
            case 5 -> new Submit(readAttempt.apply(in));
            case 34 -> new Submit(readAttempt.apply(in), in.readList(ByteReader::readInt));
            case 36 -> new Submit(readAttempt.apply(in), in.readList(ByteReader::readInt), in.readString());
            case 6 ->
                new AskTurn(
                        TxId.read(in),
                        in.readInt(),
                        in.readVarint(),
                        in.readVarint(),
                        in.readVarint(),
                        in.readVarint(),
                        in.readString(),
                        in.readList(Claim::read));
            case 110 -> new AskTurnIfDenied(TxId.read(in), in.readInt(), in.readVarint(), in.readVarint());
            case 7 -> new EndTurn(TxId.read(in));
            case 21 -> new Acknowledge(TxId.read(in), Acknowledgement.read(in));
            case 8 -> new Resolve(in.readInt(), TxId.read(in));
            case 71 -> new Resolve(in.readInt(), TxId.read(in), in.readInt(), Slice.of(in.readBytes()));
            case 9 -> new Probe(in.readVarint());
            case 26 -> new Receipt(in.readVarint());
            case 35 -> new Overloaded();
            case 43 -> new MayFallSilent(in.readVarint());
            case 10 -> new Renew(in.readString());
            case 50 -> new Confirm(Slice.of(in.readBytes()), readOrder(in.readByte(), in));
            case 51 -> new Keep(in.readInt(), in.readList(ByteReader::readString));
            case 14 -> new Have(in.readVarint());
            case 15 -> new Adopt(in.readInt(), TxId.read(in), in.readLong());
            case 16 -> new Leave();
            case 17 -> new Stay();
            case 18 -> new AskExcerpt(in.readVarint());
            case 19 -> new Hurry(in.readVarint());
            case 201 -> new TimeLeft(TxId.read(in), in.readInt(), in.readVarint());
            case 20 -> new Waited(TxId.read(in), in.readVarint());
            case 24 -> new MayMove(in.readList(ByteReader::readString));
            case 28 -> new SetAside(in.readList(ByteReader::readInt));
            case 29 -> new Reopen(in.readInt(), in.readList(ByteReader::readInt), in.readList(ByteReader::readVarint));
            case 32 -> new Locate(in.readInt(), in.readString());
            case 80 -> new OpenFeed(in.readInt(), in.readString(), in.readString(), in.readBoolean());
            case 87 -> new ResumeFeed(in.readInt(), in.readString(), in.readString());
            case 88 ->
                new CreateFeed(in.readInt(), in.readString(), in.readString(), in.readBoolean(), in.readVarint());
            case 81 -> new ReadFeed(in.readInt(), in.readString(), HistoryPosition.read(in), in.readInt());
            case 82 -> new KeepPosition(in.readInt(), in.readString(), in.readVarint(), HistoryPosition.read(in));
            case 91 -> new Find(in.readInt(), in.readString(), Slice.of(in.readBytes()));
            case 90 ->
                new Fetch(
                        in.readInt(),
                        in.readString(),
                        in.readVarint() - 1,
                        in.readVarint(),
                        in.readBoolean(),
                        Selection.read(in));
            case 83 -> new ListConsumers(in.readInt());
            case 84 -> new RemoveConsumer(in.readInt(), in.readString(), in.readVarint());
            case 151 -> new RestoreConsumer(in.readInt(), in.readLong(), ConsumerEntry.read(in));
            case 85 -> new AskPresent(in.readInt(), in.readString(), in.readVarint());
            case 236 -> new FindEnd(in.readInt(), in.readVarint());
            case 86 -> new FindTime(in.readInt(), in.readVarint());
            default -> throw new MalformedException("unknown kind of message " + kind);
        };
    }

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

    private static Order readOrder(int kind, ByteReader in) {
        return switch (kind) {
            case 2 -> new Open(in.readInt(), in.readList(ByteReader::readString), in.readBoolean());
            case 180 -> new Open(in.readInt(), in.readList(ByteReader::readString), in.readBoolean(), in.readLong());
            case 11 -> new Admin(in.readInt(), in.readString(), in.readString());
            case 33 -> new Delete(in.readInt(), in.readInt(), in.readString());
            default -> throw new MalformedException("a message of kind " + kind + " takes no ticket");
        };
    }

    private static Hello readHello(ByteReader in) {
        int version = in.readInt();
        if (version < FIRST_WITH_THIS_HELLO || version > Versions.CLIENT.newest()) {
            // The rest may have any layout, and the sender deserves to hear that its version is the trouble.
            return new Hello(version, 0, "", 0, List.of());
        }
        return new Hello(version, in.readLong(), in.readString(), in.readVarint(), in.readList(ByteReader::readInt));
    }
}
