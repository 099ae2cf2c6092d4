package dev.hawser.launch;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.KeyForm;
import dev.hawser.kernel.values.KnownFields;
import dev.hawser.kernel.values.Values;
import dev.hawser.kernel.wire.SignedBookmark;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToGateway.Acknowledge;
import dev.hawser.kernel.wire.ToGateway.Admin;
import dev.hawser.kernel.wire.ToGateway.Adopt;
import dev.hawser.kernel.wire.ToGateway.AskExcerpt;
import dev.hawser.kernel.wire.ToGateway.AskForms;
import dev.hawser.kernel.wire.ToGateway.AskPresent;
import dev.hawser.kernel.wire.ToGateway.AskTurn;
import dev.hawser.kernel.wire.ToGateway.AskTurnIfDenied;
import dev.hawser.kernel.wire.ToGateway.Bookmarks;
import dev.hawser.kernel.wire.ToGateway.Close;
import dev.hawser.kernel.wire.ToGateway.Confirm;
import dev.hawser.kernel.wire.ToGateway.CreateFeed;
import dev.hawser.kernel.wire.ToGateway.Delete;
import dev.hawser.kernel.wire.ToGateway.EndFilling;
import dev.hawser.kernel.wire.ToGateway.EndTurn;
import dev.hawser.kernel.wire.ToGateway.Fetch;
import dev.hawser.kernel.wire.ToGateway.Find;
import dev.hawser.kernel.wire.ToGateway.FindEnd;
import dev.hawser.kernel.wire.ToGateway.FindTime;
import dev.hawser.kernel.wire.ToGateway.Have;
import dev.hawser.kernel.wire.ToGateway.Hello;
import dev.hawser.kernel.wire.ToGateway.Hurry;
import dev.hawser.kernel.wire.ToGateway.Keep;
import dev.hawser.kernel.wire.ToGateway.KeepLease;
import dev.hawser.kernel.wire.ToGateway.KeepPosition;
import dev.hawser.kernel.wire.ToGateway.KeepUp;
import dev.hawser.kernel.wire.ToGateway.Leave;
import dev.hawser.kernel.wire.ToGateway.ListClosed;
import dev.hawser.kernel.wire.ToGateway.ListConsumers;
import dev.hawser.kernel.wire.ToGateway.ListShares;
import dev.hawser.kernel.wire.ToGateway.Locate;
import dev.hawser.kernel.wire.ToGateway.MayFallSilent;
import dev.hawser.kernel.wire.ToGateway.MayMove;
import dev.hawser.kernel.wire.ToGateway.Narrow;
import dev.hawser.kernel.wire.ToGateway.Open;
import dev.hawser.kernel.wire.ToGateway.OpenFeed;
import dev.hawser.kernel.wire.ToGateway.Overloaded;
import dev.hawser.kernel.wire.ToGateway.Probe;
import dev.hawser.kernel.wire.ToGateway.ReadFeed;
import dev.hawser.kernel.wire.ToGateway.Receipt;
import dev.hawser.kernel.wire.ToGateway.RemoveConsumer;
import dev.hawser.kernel.wire.ToGateway.Renew;
import dev.hawser.kernel.wire.ToGateway.Reopen;
import dev.hawser.kernel.wire.ToGateway.Resolve;
import dev.hawser.kernel.wire.ToGateway.RestoreConsumer;
import dev.hawser.kernel.wire.ToGateway.ResumeFeed;
import dev.hawser.kernel.wire.ToGateway.SetAside;
import dev.hawser.kernel.wire.ToGateway.SetFiller;
import dev.hawser.kernel.wire.ToGateway.Stay;
import dev.hawser.kernel.wire.ToGateway.Submit;
import dev.hawser.kernel.wire.ToGateway.TimeLeft;
import dev.hawser.kernel.wire.ToGateway.Waited;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.directory.Ticket;
import dev.hawser.server.gateway.access.Authenticator;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** For each kind of request, the one that is largest, or has the largest answer. */
final class LargestRequests {
    /** It has one object of the largest size, and a thousand that an index finds by one value. */
    static final String SHARE = "plans";

    static final List<String> NAMES = many(ToGateway.MAX_NAMED_SHARES, "n%0199d"::formatted);

    private static final String LABEL = "l".repeat(ToGateway.Submit.MAX_LABEL_CHARS);
    private static final long MINUTE = 60_000_000;
    private static final List<Key> KEYS = many(4_000, i -> Key.of("%01000d".formatted(i)));
    private static final List<KeyRange> RANGES = many(1_000, i -> new KeyRange(KEYS.get(2 * i), KEYS.get(2 * i + 1)));

    /** Each of many sessions sends so many requests at once. Those that have no answer of their own are known to be taken by a pulse. */
    record Row(int each, Class<? extends ToProcess> answer, Function<Asking, ToGateway> request) {
        Class<?> kind() {
            return request.apply(new Asking(1, new TxId(0, 1, 1), 1, List.of(1), 1))
                    .getClass();
        }

        boolean awaitsAnswers() {
            return answer != ToProcess.Pulse.class;
        }

        /** Only these need the share, whose copy would otherwise take most of each row's time. */
        boolean opensShare() {
            return Set.of(
                            Hello.class,
                            Submit.class,
                            AskTurn.class,
                            Narrow.class,
                            AskForms.class,
                            AskExcerpt.class,
                            Have.class,
                            KeepUp.class,
                            Close.class,
                            SetAside.class)
                    .contains(kind());
        }

        @Override
        public String toString() {
            return kind().getSimpleName() + " for " + answer.getSimpleName();
        }
    }

    /** What a request is made from: its number, a fresh id, the ids of {@link #SHARE} and of {@link #NAMES}, and a consumer's serial. */
    record Asking(int number, TxId id, int share, List<Integer> shares, long consumer) {
        long time() {
            return id.birth();
        }
    }

    /** A GET's query, or a POST's body, in which ID and POSITION stand for real ones. */
    record HttpRow(String route, String arguments) {
        @Override
        public String toString() {
            return route;
        }
    }

    private LargestRequests() {}

    static List<Row> onTheWire() {
        return List.of(
                new Row(0, ToProcess.Pulse.class, ask -> hello(List.of(ask.share()))),
                new Row(1, ToProcess.Opened.class, ask -> new Open(ask.number, NAMES, false)),
                new Row(
                        1,
                        ToProcess.Opened.class,
                        ask -> new Reopen(ask.number, ask.shares, Collections.nCopies(ask.shares.size(), 0L))),
                new Row(3, ToProcess.Done.class, ask -> new Keep(ask.number, NAMES)),
                new Row(10, ToProcess.ShareNames.class, ask -> new ListShares(ask.number, "")),
                new Row(10, ToProcess.ClosedShares.class, ask -> new ListClosed(ask.number)),
                new Row(3, ToProcess.Done.class, ask -> new EndFilling(ask.number, ask.shares)),
                new Row(3, ToProcess.Done.class, ask -> new SetFiller(ask.number, ask.shares, -1)),
                new Row(100, ToProcess.Located.class, ask -> new Locate(ask.number, NAMES.get(ask.number))),
                new Row(100, ToProcess.Ticket.class, ask -> new Delete(ask.number, ask.share)),
                new Row(30, ToProcess.Fetched.class, ask -> fetch(ask, new Selection(KeyRange.ORDINARY, 1, false))),
                new Row(
                        8,
                        ToProcess.Fetched.class,
                        ask -> fetch(ask, Selection.ofKeys(KEYS.subList(0, Selection.MAX_KEYS)))),
                new Row(
                        10,
                        ToProcess.Hits.class,
                        ask -> new Find(ask.number, "vessels", Slice.of(Values.ofString("Emma")))),
                new Row(
                        8,
                        ToProcess.Hits.class,
                        ask -> new Find(ask.number, "vessels", Slice.of(Values.ofString("v".repeat(1_000_000))))),
                new Row(2, ToProcess.Committed.class, LargestRequests::submit),
                new Row(2, ToProcess.Committed.class, LargestRequests::submitWithKnownFields),
                new Row(100, ToProcess.Resolved.class, ask -> new Resolve(ask.number, ask.id)),
                new Row(100, ToProcess.Adopted.class, ask -> new Adopt(ask.number, ask.id, 1)),
                new Row(10, ToProcess.AdminReply.class, ask -> new Admin(ask.number, "status", "{}")),
                new Row(10, ToProcess.AdminReply.class, ask -> new Admin(ask.number, "top", "{}")),
                new Row(10, ToProcess.AdminReply.class, ask -> new Admin(ask.number, "quotas", "{}")),
                new Row(
                        1,
                        ToProcess.Opened.class,
                        ask -> new Confirm(new Ticket(1, 1, ask.time()).encode(), new Open(ask.number, NAMES, true))),
                new Row(10, ToProcess.Consumers.class, ask -> new OpenFeed(ask.number, "audit", SHARE, false)),
                new Row(10, ToProcess.Consumers.class, ask -> new ResumeFeed(ask.number, "audit", SHARE)),
                new Row(
                        10,
                        ToProcess.Consumers.class,
                        ask -> new CreateFeed(ask.number, "audit", SHARE, false, ConsumerEntry.LEAST_DRAWN_SERIAL)),
                new Row(
                        10,
                        ToProcess.FeedPage.class,
                        ask -> new ReadFeed(ask.number, SHARE, HistoryPosition.START, HistoryPage.MAX_BYTES)),
                new Row(
                        100,
                        ToProcess.Consumers.class,
                        ask -> new KeepPosition(ask.number, "audit", ask.consumer, HistoryPosition.START)),
                new Row(10, ToProcess.Consumers.class, ask -> new ListConsumers(ask.number)),
                new Row(10, ToProcess.Consumers.class, ask -> new RemoveConsumer(ask.number, "c".repeat(100), 1)),
                new Row(
                        10,
                        ToProcess.Failed.class,
                        ask -> new RestoreConsumer(
                                ask.number,
                                1,
                                new ConsumerEntry("c".repeat(100), 0, "*", 0, "", HistoryPosition.START))),
                new Row(10, ToProcess.TimeFound.class, ask -> new FindTime(ask.number, 0)),
                new Row(10, ToProcess.TimeFound.class, ask -> new FindEnd(ask.number, Long.MAX_VALUE)),
                new Row(10, ToProcess.Present.class, ask -> new AskPresent(ask.number, "*", 0)),
                new Row(2, ToProcess.Pulse.class, LargestRequests::askTurn),
                new Row(4, ToProcess.Pulse.class, ask -> new Narrow(NAMES.get(ask.number), RANGES)),
                new Row(
                        4,
                        ToProcess.Pulse.class,
                        ask -> new AskForms(RANGES.stream()
                                .map(range ->
                                        new AskForms.Sought(ask.shares.get(0), new KeyForm(range.from(), List.of())))
                                .toList())),
                new Row(10, ToProcess.Excerpt.class, ask -> new AskExcerpt(0)),
                new Row(10, ToProcess.Pulse.class, ask -> new SetAside(ask.shares)),
                new Row(1, ToProcess.Goodbye.class, ask -> new Leave()),
                notice(ask -> new KeepLease(NAMES.get(ask.number), ask.id.origin() + ask.number, false)),
                notice(ask -> new AskTurnIfDenied(ask.id, 1, MINUTE, MINUTE)),
                notice(ask -> new TimeLeft(ask.id, 1, Long.MAX_VALUE)),
                notice(ask -> new EndTurn(ask.id)),
                notice(ask -> new Waited(ask.id, MINUTE)),
                notice(ask -> new KeepUp(0)),
                notice(ask -> new Acknowledge(ask.id, new Acknowledgement.HeardThrough(ask.time()))),
                notice(ask -> new Close(ask.share)),
                notice(ask -> new Have(ask.time())),
                notice(ask -> new Hurry(ask.time())),
                notice(ask -> new Bookmarks(List.of(SignedBookmark.none(0), SignedBookmark.none(1)))),
                notice(ask -> new Probe(0)),
                notice(ask -> new Receipt(0)),
                notice(ask -> new Overloaded()),
                notice(ask -> new MayFallSilent(MINUTE)),
                notice(ask -> new ToGateway.Busy()),
                notice(ask -> new Renew("t".repeat(Authenticator.MAX_TOKEN_CHARS))),
                notice(ask -> new MayMove(List.of())),
                notice(ask -> new Stay()));
    }

    static List<HttpRow> overHttp() {
        String write =
                "{\"share\":\"posts\",\"collection\":\"c\",\"key\":\"%d\",\"value\":\"" + "v".repeat(1_000_000) + "\"}";
        return List.of(
                new HttpRow("GET /v1/shares", "prefix=n"),
                new HttpRow("POST /v1/shares", "{\"share\":\"%s\"}".formatted("s".repeat(200))),
                new HttpRow("GET /v1/entry", "share=plans&collection=a&key=plan"),
                new HttpRow("GET /v1/entries", "share=plans&collection=slots&limit=1000"),
                new HttpRow("GET /v1/find", "index=vessels&value=Emma"),
                new HttpRow("GET /v1/id", ""),
                new HttpRow(
                        "POST /v1/commit",
                        "{\"id\":\"ID\",\"writes\":[" + String.join(",", many(3, write::formatted)) + "]}"),
                new HttpRow(
                        "POST /v1/commit",
                        "{\"id\":\"ID\",\"if\":[%s],\"writes\":[%s]}"
                                .formatted(
                                        String.join(
                                                ",",
                                                many(
                                                        10_000,
                                                        i ->
                                                                "{\"share\":\"plans\",\"collection\":\"c\",\"key\":%d,\"absent\":true}"
                                                                        .formatted(i))),
                                        String.join(
                                                ",",
                                                many(
                                                        10_000,
                                                        i ->
                                                                "{\"share\":\"posts\",\"collection\":\"d\",\"kind\":\"set\",\"op\":\"delete\",\"key\":%d}"
                                                                        .formatted(i))))),
                new HttpRow("POST /v1/resolve", "{\"id\":\"ID\"}"),
                new HttpRow("POST /v1/consumers", "{\"consumer\":\"ID\",\"pattern\":\"plans\"}"),
                new HttpRow("POST /v1/remove-consumer", "{\"consumer\":\"%s\"}".formatted("c".repeat(100))),
                new HttpRow("GET /v1/watch", "pattern=plans"),
                new HttpRow(
                        "POST /v1/lease",
                        "{\"share\":\"plans\",\"collection\":\"a\",\"key\":\"%s\",\"lease\":\"0123456789abcdef\"}"
                                .formatted("k".repeat(490))),
                new HttpRow("GET /v1/feed", "consumer=audit&pattern=plans"),
                new HttpRow(
                        "POST /v1/acknowledge",
                        "{\"consumer\":\"audit\",\"pattern\":\"plans\",\"position\":\"POSITION\"}"));
    }

    static Hello hello(List<Integer> shares) {
        return new Hello(Versions.CLIENT.newest(), 0, "", 0, shares);
    }

    private static Row notice(Function<Asking, ToGateway> request) {
        return new Row(200, ToProcess.Pulse.class, request);
    }

    private static ToGateway fetch(Asking ask, Selection selection) {
        return new Fetch(ask.number, SHARE, Fetch.ANY_GENERATION, 0, true, selection);
    }

    private static ToGateway submit(Asking ask) {
        List<Write> adds = many(KEYS.size(), i -> new Change.Add(KEYS.get(i), 1));
        return new Submit(
                new Attempt(ask.id, 1, 0, ask.time(), 0, List.of(new Part(ask.share, List.of(), List.of(), adds))));
    }

    /** Each collection has a tree of the largest size. */
    private static ToGateway submitWithKnownFields(Asking ask) {
        byte[] tree = new byte[KnownFields.MAX_BYTES];
        List<Key> maps = many(
                60,
                i -> CollectionKey.of("m%02d".formatted(i), CollectionKind.STRING_MAP)
                        .prefix());
        List<Guard> guards = many(maps.size(), i -> new Guard.OnlyKnownFields(maps.get(i), tree));
        List<Write> deletes =
                many(maps.size(), i -> new Change.Delete(maps.get(i).plus(new byte[] {'k'})));
        return new Submit(
                new Attempt(ask.id, 1, 0, ask.time(), 0, List.of(new Part(ask.share, List.of(), guards, deletes))));
    }

    private static ToGateway askTurn(Asking ask) {
        List<Claim> claims = many(KEYS.size(), i -> new Claim(ask.share, KEYS.get(i), Claim.Mode.WRITE));
        return new AskTurn(ask.id, 1, 0, MINUTE, 0, MINUTE, LABEL, claims);
    }

    private static <T> List<T> many(int count, IntFunction<T> make) {
        return IntStream.range(0, count).mapToObj(make).toList();
    }
}
