package dev.hawser.kernel.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Fingerprints;
import dev.hawser.kernel.commit.Found;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.compute.Returned;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyFilter;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Hit;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.KeyForm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Holds docs/wire-vectors.json to this encoding. The TypeScript client's tests hold that client to the same file. */
class WireVectorsTest {
    private static final Path VECTORS = Path.of("../../docs/wire-vectors.json");
    private static final Path GENERATED = Path.of("target/wire-vectors.json");
    private static final HistoryPosition POSITION = new HistoryPosition(1, new TxId(4, -3, 2), 300);
    private static final TxId ID = new TxId(3, 0xF123456789ABCDEFL, 5_000_000_000L);
    private static final long TIME = (1L << 53) - 1;
    private static final Key KEY = Key.of("a");
    private static final Key OTHER = Key.of("b");
    private static final byte[] OBJECT = Fields.of("n", new byte[] {5});
    private static final List<SignedBookmark> BOOKMARKS =
            List.of(new SignedBookmark(new Bookmark(0, -7, 2), 5), new SignedBookmark(new Bookmark(200, 9, TIME), -6));
    private static final List<ResumePoint> POINTS =
            List.of(new ResumePoint(7, List.of(new ResumePoint.Stretch(KEY, 5))));
    private static final KeyForm DAYS = new KeyForm(KEY, List.of(KeyForm.Part.DATE));
    private static final Problem PROBLEM = new Problem(Problem.Code.TRY_ELSEWHERE, "Å ⚓");

    @Test
    void theSharedFileHoldsWhatThisCodeWrites() throws IOException {
        String json = "{\n" + section("toGateway", toGateway()) + ",\n" + section("toProcess", toProcess()) + "\n}\n";
        Files.writeString(GENERATED, json);

        assertThat(Files.readString(VECTORS))
                .as("If the format was meant to change, copy kernel/%s to docs/", GENERATED)
                .isEqualToNormalizingNewlines(json);
    }

    @Test
    void everyVectorIsReadBackAsItWasWritten() {
        for (Message message : toGateway().values()) {
            assertThat(ToGateway.read(new ByteReader(message.encode())).encode())
                    .isEqualTo(message.encode());
        }
        for (Message message : toProcess().values()) {
            assertThat(ToProcess.read(new ByteReader(message.encode())).encode())
                    .isEqualTo(message.encode());
        }
    }

    @Test
    void everyKindOfMessageHasAVector() {
        assertThat(kindsOf(toGateway())).containsExactlyInAnyOrder(ToGateway.class.getPermittedSubclasses());
        assertThat(kindsOf(toProcess())).containsExactlyInAnyOrder(ToProcess.class.getPermittedSubclasses());
    }

    private static List<Class<?>> kindsOf(Map<String, Message> messages) {
        return messages.values().stream()
                .<Class<?>>map(Message::getClass)
                .distinct()
                .toList();
    }

    private static Map<String, Message> toGateway() {
        List<Claim> claims = List.of(
                new Claim(7, KEY, Claim.Mode.READ),
                new Claim(7, OTHER, Claim.Mode.COMMUTE),
                new Claim(300, new KeyRange(KEY, OTHER), Claim.Mode.WRITE));
        Map<String, Message> messages = new LinkedHashMap<>();
        messages.put("hello", new ToGateway.Hello(ToGateway.VERSION, -42, "token", TIME, List.of(7, 300)));
        messages.put(
                "helloWithBookmarks",
                new ToGateway.Hello(ToGateway.VERSION, -42, "token", TIME, List.of(7, 300)).with(BOOKMARKS));
        messages.put(
                "helloWithResumePoints",
                new ToGateway.Hello(ToGateway.VERSION, -42, "token", TIME, List.of(7, 300))
                        .with(BOOKMARKS)
                        .resuming(POINTS));
        messages.put("bookmarks", new ToGateway.Bookmarks(BOOKMARKS));
        messages.put("open", new ToGateway.Open(1, List.of("yard/A", "Å"), true));
        messages.put("openToFill", new ToGateway.Open(1, List.of("yard/A"), true, -2));
        messages.put("listClosed", new ToGateway.ListClosed(2));
        messages.put("endFilling", new ToGateway.EndFilling(2, List.of(7, 300)));
        messages.put("setFiller", new ToGateway.SetFiller(2, List.of(7, 300), -2));
        messages.put("askForms", new ToGateway.AskForms(List.of(new ToGateway.AskForms.Sought(7, DAYS))));
        messages.put("close", new ToGateway.Close(300));
        messages.put("setAside", new ToGateway.SetAside(List.of(1, 300)));
        messages.put("reopen", new ToGateway.Reopen(7, List.of(2), List.of(300L)));
        messages.put("locate", new ToGateway.Locate(8, "a"));
        messages.put(
                "fetch",
                new ToGateway.Fetch(
                        8, "a", 2, 300, true, new Selection(new KeyRange(Key.of("a"), Key.of("b")), 5, true)));
        messages.put("find", new ToGateway.Find(8, "a", Slice.of(new byte[] {2})));
        messages.put("keep", new ToGateway.Keep(8, List.of("a")));
        messages.put("delete", new ToGateway.Delete(9, 300));
        messages.put("confirm", new ToGateway.Confirm(Slice.of(new byte[] {1, 2}), new ToGateway.Delete(9, 0, "a")));
        messages.put("listShares", new ToGateway.ListShares(2, "yard/"));
        messages.put("openFeed", new ToGateway.OpenFeed(2, "billing", "yard/*", true));
        messages.put("resumeFeed", new ToGateway.ResumeFeed(2, "billing", "yard/*"));
        messages.put("createFeed", new ToGateway.CreateFeed(2, "billing", "yard/*", true, 1L << 52));
        messages.put("readFeed", new ToGateway.ReadFeed(2, "yard/*", POSITION, 300));
        messages.put("keepPosition", new ToGateway.KeepPosition(2, "billing", 300, HistoryPosition.after(300)));
        messages.put("listConsumers", new ToGateway.ListConsumers(2));
        messages.put(
                "restoreConsumer",
                new ToGateway.RestoreConsumer(
                        2, 5, new ConsumerEntry("billing", 300, "yard/*", 7, "ann", HistoryPosition.BEFORE_RESTORE)));
        messages.put("removeConsumer", new ToGateway.RemoveConsumer(2, "billing", 300));
        messages.put("askPresent", new ToGateway.AskPresent(2, "yard/*", 300));
        messages.put("findEnd", new ToGateway.FindEnd(2, 300));
        messages.put("findTime", new ToGateway.FindTime(2, 300));
        messages.put("submit", new ToGateway.Submit(attemptWithEverything()));
        messages.put("submitOnAMovedShare", new ToGateway.Submit(attemptWithEverything(), List.of(0, 300)));
        messages.put("submitWithALabel", new ToGateway.Submit(attemptWithEverything(), List.of(0, 300), "move"));
        var acknowledgement = new Acknowledgement.Delivered(
                List.of(new Acknowledgement.Births(0, 300), new Acknowledgement.Births(301, 1000)));
        messages.put(
                "submitWithDeliveries",
                new ToGateway.Submit(new Attempt(
                        ID,
                        2,
                        900,
                        TIME,
                        acknowledgement,
                        attemptWithEverything().parts(),
                        0)));
        messages.put("acknowledge", new ToGateway.Acknowledge(ID, acknowledgement));
        messages.put("askTurn", new ToGateway.AskTurn(ID, 2, Long.MAX_VALUE, 50_000, 30_000, 100, "move", claims));
        messages.put("askTurnIfDenied", new ToGateway.AskTurnIfDenied(ID, 1, 20_000, 9_800_000));
        messages.put("endTurn", new ToGateway.EndTurn(ID));
        messages.put("timeLeft", new ToGateway.TimeLeft(ID, 2, 70_000));
        messages.put("resolve", new ToGateway.Resolve(3, ID));
        Slice fingerprint = Slice.of(new Fingerprints().of(attemptWithEverything()));
        messages.put("resolveAnAttempt", new ToGateway.Resolve(3, ID, 2, fingerprint));
        messages.put("probe", new ToGateway.Probe(128));
        messages.put("renew", new ToGateway.Renew("newer"));
        messages.put("admin", new ToGateway.Admin(4, "status", "{}"));
        messages.put("leave", new ToGateway.Leave());
        messages.put("mayMove", new ToGateway.MayMove(List.of("127.0.0.1:7400")));
        messages.put("stay", new ToGateway.Stay());
        messages.put("overloaded", new ToGateway.Overloaded());
        messages.put("busy", new ToGateway.Busy());
        messages.put("mayFallSilent", new ToGateway.MayFallSilent(70_000));
        messages.put("keepLease", new ToGateway.KeepLease("yard", -42, true));
        messages.put(
                "fetchKeys",
                new ToGateway.Fetch(8, "a", 2, 300, true, Selection.ofKeys(List.of(Key.of("a"), Key.of("b")))));
        messages.put("narrow", new ToGateway.Narrow("yard", List.of(new KeyRange(Key.of("a"), Key.of("b")))));
        messages.put("have", new ToGateway.Have(TIME));
        messages.put("askExcerpt", new ToGateway.AskExcerpt(TIME));
        messages.put("hurry", new ToGateway.Hurry(TIME));
        messages.put("keepUp", new ToGateway.KeepUp(TIME));
        messages.put("keepUpWithAWrite", new ToGateway.KeepUp(0, new NextWrite(7, KEY, TIME)));
        messages.put("waited", new ToGateway.Waited(ID, 1500));
        messages.put("receipt", new ToGateway.Receipt(70_000));
        messages.put("adopt", new ToGateway.Adopt(5, ID, -7));
        return messages;
    }

    private static HistoryPage pageWithARecord() {
        var record = new ByteWriter();
        HistoryRecord.begin(record, POSITION, new HistoryRecord.Stamp(TIME, "ann", "move"));
        HistoryRecord.addChange(record, 7, new Change.Add(Key.of("n"), 2), null);
        HistoryRecord.finish(record, 0);
        return new HistoryPage(POSITION, new TreeMap<>(Map.of(7, "yard/A")), record.toSlice());
    }

    private static Attempt attemptWithEverything() {
        List<Guard> guards = List.of(
                new Guard.Presence(KEY, true),
                new Guard.Matches(KEY, OBJECT),
                new Guard.Matches(KEY, OBJECT, false),
                new Guard.Between(KEY, Long.MIN_VALUE, 4));
        List<Write> writes = new ArrayList<>(changes());
        writes.add(new Write.PatchIfPresent(KEY, OBJECT));
        writes.add(new Write.Append(KEY, OBJECT));
        writes.add(new Write.Place(KEY, OTHER, Write.Where.AFTER, Key.of("c"), true));
        writes.add(new Write.Unplace(KEY, OTHER));
        var reading = new Part(7, List.of(KEY, new KeyRange(KEY, OTHER)), List.of(), List.of());
        return new Attempt(ID, 2, 900, TIME, 1000, List.of(reading, new Part(300, List.of(), guards, writes)));
    }

    private static List<Change> changes() {
        return List.of(
                new Change.Put(KEY, OBJECT),
                new Change.Delete(OTHER),
                new Change.Patch(KEY, Fields.of("m", new byte[] {6})),
                new Change.Add(OTHER, -300));
    }

    private static Map<String, Message> toProcess() {
        var changes = new ByteWriter();
        changes().forEach(change -> change.write(changes));
        var entry = new ByteWriter().writeVarint(2000);
        ID.write(entry);
        Slice entries = Slice.of(entry.writeBytes(changes.toArray()).toArray());

        Map<String, Message> messages = new LinkedHashMap<>();
        messages.put("welcome", new ToProcess.Welcome(-42, 0x7123_4567_89ab_cdefL, TIME, List.of("127.0.0.1:7400")));
        messages.put("bookmarks", new ToProcess.Bookmarks(BOOKMARKS));
        messages.put("groups", new ToProcess.Groups(List.of(7, 300), List.of(2, 1)));
        messages.put("moved", new ToProcess.Moved(300, 2));
        messages.put("newLeader", new ToProcess.NewLeader(List.of(7), "b:1", List.of("c:1")));
        messages.put("turnGrantedAt", new ToProcess.TurnGrantedAt(ID, 2, 9, 1_000_000, TIME));
        messages.put("turnIsNext", new ToProcess.TurnIsNext());
        messages.put("turnIsNextAfterAWrite", new ToProcess.TurnIsNext(new NextWrite(7, KEY, TIME)));
        messages.put("queues", new ToProcess.Queues(7, KeyFilter.of(List.of(KEY, Key.RESERVED.plusLong(-2)))));
        messages.put("excerpt", new ToProcess.Excerpt(List.of(new ToProcess.Excerpt.Run(300, TIME, entries))));
        messages.put("goodbye", new ToProcess.Goodbye(PROBLEM));
        messages.put("failed", new ToProcess.Failed(1, PROBLEM));
        messages.put("opened", new ToProcess.Opened(1, List.of(7, 300), List.of(0L, 200L)));
        messages.put("located", new ToProcess.Located(8, 300, 2, 5));
        messages.put(
                "fetched",
                new ToProcess.Fetched(
                        8,
                        7,
                        2,
                        3,
                        new Extract(
                                4,
                                300,
                                new KeyRange(Key.of("a"), Key.of("b")),
                                Slice.of(new byte[] {1, 1, 97, 0}),
                                Key.of("c"))));
        messages.put("hits", new ToProcess.Hits(8, List.of(new Hit("a", 2, Key.of("b"), Slice.of(new byte[] {0, 1, 2
        })))));
        messages.put("done", new ToProcess.Done(9));
        messages.put("ticket", new ToProcess.Ticket(9, Slice.of(new byte[] {1, 2})));
        messages.put("deleted", new ToProcess.Deleted(List.of(7, 300), 0));
        messages.put("deletedAtATime", new ToProcess.Deleted(List.of(7), 300));
        messages.put("shareNames", new ToProcess.ShareNames(2, List.of("yard/A", "Å")));
        messages.put(
                "closedShares",
                new ToProcess.ClosedShares(2, List.of(new ClosedShare(new ListedShare(300, "yard/A", 2), -2))));
        var consumer = new ConsumerEntry("billing", 300, "yard/*", 5, "ann", POSITION);
        messages.put("consumers", new ToProcess.Consumers(2, -2, 300, List.of(consumer), List.of(299L)));
        messages.put("feedPage", new ToProcess.FeedPage(2, pageWithARecord()));
        messages.put("notRetained", new ToProcess.NotRetained(2, 300));
        messages.put("timeFound", new ToProcess.TimeFound(2, 300));
        messages.put("timesFound", new ToProcess.TimeFound(2, 300, 200));
        messages.put(
                "present",
                new ToProcess.Present(
                        2, -2, 200, 300, 9, List.of(new ListedShare(7, "yard/A", 200)), TIME, List.of(), List.of()));
        messages.put(
                "presentWithClosed",
                new ToProcess.Present(
                        2, -2, 200, 300, 9, List.of(new ListedShare(7, "yard/A", 200)), TIME, List.of(7), List.of()));
        messages.put("framePart", new ToProcess.FramePart(new Section(7, Section.Kind.ENTRIES, entries)));
        messages.put("fragment", new ToProcess.Fragment(entries));
        messages.put("progress", new ToProcess.Progress(300, POINTS.get(0)));
        messages.put("packetPart", new ToProcess.PacketPart(true, Slice.of(new byte[] {18})));
        messages.put("outOfTouch", new ToProcess.OutOfTouch(List.of("127.0.0.1:7400")));
        messages.put("commitLimit", new ToProcess.CommitLimit(3 << 20));
        messages.put("switched", new ToProcess.Switched(9));
        messages.put("formUse", new ToProcess.FormUse(7, DAYS, true));
        messages.put("forms", new ToProcess.Forms(7, List.of(new KeyForm(KEY, List.of(KeyForm.Part.DATE))), List.of()));
        messages.put("holdBack", new ToProcess.HoldBack());
        messages.put("askReceipt", new ToProcess.AskReceipt());
        messages.put("frameEnd", new ToProcess.FrameEnd(TIME, 128));
        messages.put("committed", new ToProcess.Committed(ID, 2, TIME, Returned.of(new TreeMap<>(Map.of(1, OBJECT)))));
        messages.put("denied", new ToProcess.Denied(ID, 2, 900, new Denial(Denial.Reason.IMPOSSIBLE_TIME, 7, KEY)));
        var guard = new Denial(Denial.Reason.GUARD_FAILED, 7, KEY);
        messages.put("deniedGuard", new ToProcess.Denied(ID, 2, 900, guard));
        messages.put("deniedGuardOnNothing", new ToProcess.Denied(ID, 2, 900, guard.with(new Found(null))));
        messages.put("deniedGuardOnObject", new ToProcess.Denied(ID, 2, 900, guard.with(new Found(OBJECT))));
        messages.put("refused", new ToProcess.Refused(ID, 2, PROBLEM));
        messages.put("turnGranted", new ToProcess.TurnGranted(ID, 2, Long.MAX_VALUE, 1_000_000));
        messages.put("resolved", new ToProcess.Resolved(3, ToProcess.Resolution.EXPIRED, 0, 0));
        messages.put("pulse", new ToProcess.Pulse(128, TIME, List.of(300)));
        messages.put("adminReply", new ToProcess.AdminReply(4, "{}"));
        messages.put("closing", new ToProcess.Closing());
        messages.put("fallbacks", new ToProcess.Fallbacks(List.of("127.0.0.1:7400")));
        messages.put("referral", new ToProcess.Referral(List.of("127.0.0.1:7400")));
        messages.put("gateways", new ToProcess.Gateways(List.of("127.0.0.1:7400")));
        messages.put("adopted", new ToProcess.Adopted(5));
        messages.put(
                "hotKeyWithFollowers", new ToProcess.HotKey(7, KEY, "127.0.0.1:7400", List.of("b:7400", "c:7400")));
        messages.put("hotKey", new ToProcess.HotKey(7, KEY, "127.0.0.1:7400"));
        return messages;
    }

    private static String section(String title, Map<String, Message> messages) {
        return messages.entrySet().stream()
                .map(vector -> "    \"%s\": \"%s\""
                        .formatted(
                                vector.getKey(),
                                HexFormat.of().formatHex(vector.getValue().encode())))
                .collect(Collectors.joining(",\n", "  \"" + title + "\": {\n", "\n  }"));
    }
}
