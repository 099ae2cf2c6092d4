package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Hawser;
import dev.hawser.Ref;
import dev.hawser.Share;
import dev.hawser.ShareNotOpenException;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportExportTest {
    sealed interface State permits Empty {}

    record Empty() implements State {}

    record Odd(String $instant) {}

    record Box(
            long big,
            double ratio,
            double nan,
            BigDecimal duty,
            Instant due,
            Duration dwell,
            UUID id,
            List<byte[]> seals,
            Map<Integer, Set<String>> holds,
            State state,
            Odd odd) {}

    record Slot(Ref<String> box) {}

    record Place(String row, int tier) {}

    record Row(String slot, String zip, int kg, double temp, boolean reefer, Optional<String> note) {}

    private static final TestCluster CLUSTER = TestCluster.start(1);

    private final Path file;
    private final Hawser hawser = CLUSTER.connect();

    ImportExportTest(@TempDir Path folder) {
        file = folder.resolve("slots");
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void anExportKeepsEveryTypeOrderAndReferenceInAnotherCluster() throws Exception {
        byte[] stored;
        try (var source = TestCluster.start(ClusterPlan.servers(1).groups(2))) {
            Hawser old = source.connect();
            // Its shares get other generations, and its queues later times.
            old.admin("begin-restore", Json.write(Order.forBackup(1, Micros.of(Duration.ofDays(900)))));
            old.admin("finish-restore", Json.write(Order.forBackup(1, 0)));
            List<Share> shares = old.create(List.of("all/yard", "all/call", "all/gone", "all/empty"));
            Share yard = shares.get(0);
            old.run(tx -> {
                yard.map("boxes", Box.class)
                        .put(
                                tx,
                                "b",
                                new Box(
                                        Long.MAX_VALUE,
                                        -0.0,
                                        Double.NaN,
                                        new BigDecimal("12.50"),
                                        Instant.ofEpochSecond(-1, 7),
                                        Duration.ofMillis(-1),
                                        new UUID(1, 2),
                                        List.of(new byte[] {1}),
                                        Map.of(3, Set.of("海", "a\n")),
                                        new Empty(),
                                        new Odd("no")));
                shares.get(1).map("boxes", String.class).put(tx, "b1", "loaded");
                for (int i = 1; i <= 2; i++) {
                    yard.map("slots", Place.class, Slot.class)
                            .put(
                                    tx,
                                    new Place("A", i),
                                    new Slot(shares.get(i)
                                            .map("boxes", String.class)
                                            .ref("b1")));
                    yard.queue("jobs", String.class).append(tx, "job " + i);
                    yard.list("plan", Integer.class).append(tx, "step " + (9 - i), i);
                }
                yard.set("seen", UUID.class).add(tx, new UUID(3, 4));
                yard.counter("moves").add(tx, -5);
            });
            old.delete("all/gone", old.locate("all/gone").id());
            old.create("all/gone");
            stored = boxIn(old);
            Files.writeString(
                    file, hawser("export", "-c", source.addresses(), "all/*").succeeded());
        }

        assertThat(load().succeeded()).contains("10 objects into 4 shares");
        load("--again").succeeded();

        assertThat(hawser("export", "-c", CLUSTER.addresses(), "all/*").succeeded())
                .isEqualTo(Files.readString(file))
                .doesNotContain("$object", "raw");
        Share yard = hawser.open(List.of("all/yard", "all/call", "all/gone")).get(0);
        hawser.run(tx -> {
            yard.queue("jobs", String.class).append(tx, "job 3");
            yard.list("plan", Integer.class).insertBefore(tx, "step 7", "new", 0);
        });
        Snapshot now = hawser.snapshot();
        SharedMap<Place, Slot> slots = yard.map("slots", Place.class, Slot.class);
        assertThat(boxIn(hawser)).isEqualTo(stored);
        assertThat(slots.require(now, new Place("A", 1)).box().get(now)).isEqualTo("loaded");
        assertThatThrownBy(() -> slots.require(now, new Place("A", 2)).box().get(now))
                .isInstanceOf(ShareNotOpenException.class);
        assertThat(yard.queue("jobs", String.class).values(now)).containsExactly("job 1", "job 2", "job 3");
        assertThat(yard.list("plan", Integer.class).values(now)).containsExactly(1, 0, 2);
        assertThat(hawser("get", "--typed", "-c", CLUSTER.addresses(), "all/yard")
                        .succeeded())
                .contains("{\"$decimal\":\"12.50\"}");
    }

    private static byte[] boxIn(Hawser hawser) {
        return Objects.requireNonNull(
                ((RawSnapshot) hawser.snapshot()).reader("all/yard").get(Key.of("boxes\1b")));
    }

    @Test
    void keysOfAnotherTypeThanTheMapHoldsAreRefusedBeforeAnythingIsWritten() throws Exception {
        Share share = hawser.create("typed");
        hawser.run(tx -> share.map("slots", String.class).put(tx, "7", "MSKU1"));
        Files.writeString(file, """
                {"share":"typed","collection":"cranes","key":"a","value":1}
                {"share":"typed","collection":"slots","key":8,"value":"MSKU2"}
                """);

        assertThat(load("--add").failed()).contains("holds STRING keys", "slots/7");
        assertThat(load("--add", "--overwrite").failed()).contains("slots/7");
        assertThat(hawser.<Integer>transact(share.map("cranes", Integer.class)::size))
                .isZero();
    }

    @Test
    void aSecondImportAddsWhatIsMissingOrOverwritesOnlyIfTold() throws Exception {
        Files.writeString(file, """
                {"share":"again","collection":"slots","key":"a","value":"MSKU1"}
                {"share":"again","collection":"slots","key":"b","value":"MSKU2"}
                {"share":"again","collection":"tasks","kind":"list","key":"x","value":1}
                """);
        load().succeeded();
        Share share = hawser.open("again");
        SharedMap<String, String> slots = share.map("slots", String.class);
        SharedList<Integer> tasks = share.list("tasks", Integer.class);
        hawser.run(tx -> {
            slots.delete(tx, "a");
            slots.put(tx, "b", "newer");
            tasks.insertBefore(tx, "x", "y", 2);
        });

        assertThat(load("--overwrite").failed()).contains("imported before", "--again");
        assertThat(load("--again").failed()).contains("slots/b", "--overwrite");
        assertThat(hawser.<List<String>>transact(slots::values)).containsExactly("newer");
        load("--again", "--keep-existing").succeeded();
        assertThat(hawser.<List<String>>transact(slots::values)).containsExactly("MSKU1", "newer");
        assertThat(hawser.<List<Integer>>transact(tasks::values)).containsExactly(2, 1);
        load("--again", "--overwrite").succeeded();
        assertThat(hawser.<List<String>>transact(slots::values)).containsExactly("MSKU1", "MSKU2");
        assertThat(hawser.<List<Integer>>transact(tasks::values)).containsExactly(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            12.50 | 9.75 | {"$decimal":"9.75"}
            12.50 | 9    | {"$decimal":"9"}
            01067 | 9    | "9"
            maybe | TRUE | "TRUE"
            12.5  | 9    | 9
            12    | 9.75 | 9.75
            12    | 9.50 | {"$decimal":"9.50"}
            """)
    void aColumnTakesTheTypeThatItsMapHolds(String first, String second, String stored) throws IOException {
        String share = "held/" + first + "/" + second;
        loadRow(share, "a," + first).succeeded();

        loadRow(share, "b," + second).succeeded();
        loadRow(share, "b," + second).succeeded();
        loadRow(share, "a," + first).succeeded();

        assertThat(hawser("export", "-c", CLUSTER.addresses(), share).succeeded())
                .contains("{\"x\":" + stored + "}");
    }

    @ParameterizedTest
    @CsvSource({"12.5,1.10,number", "10115,01067,number", "true,yes,boolean"})
    void aColumnThatItsMapsTypeWouldChangeIsRefused(String first, String second, String type) throws IOException {
        String share = "unlike/" + first;
        loadRow(share, "a," + first).succeeded();

        assertThat(loadRow(share, "b," + second).failed()).contains("--type 'x=" + type + "'", "slots/b", "slots/a");

        assertThat(hawser("export", "-c", CLUSTER.addresses(), share).succeeded())
                .hasLineCount(1);
        load("--share", share, "--type", "x=" + type, "--add").succeeded();
    }

    @Test
    void theDecimalMarkMakesNumbersOfWhatHadStayedText() throws IOException {
        assertThat(loadRow("tonnes", "a,24.512").succeeded())
                .contains("--decimal-mark", "--type 'x=number' --overwrite");

        load("--share", "tonnes", "--decimal-mark", ".", "--type", "x=number", "--overwrite")
                .succeeded();

        assertThat(hawser("export", "-c", CLUSTER.addresses(), "tonnes").succeeded())
                .contains(":24.512}");
    }

    @ParameterizedTest
    @CsvSource({"b,--keep-existing", "a,--overwrite"})
    void theDecimalMarkLeavesTheTextOfAMapAlone(String key, String option) throws IOException {
        String share = "articles/" + key;
        loadRow(share, "a,A.100").succeeded();
        Files.writeString(file, "key;x;kg\n" + key + ";1.200;2,125");

        load("--share", share, "--decimal-mark", ",", option, "--add").succeeded();

        assertThat(hawser("export", "-c", CLUSTER.addresses(), share).succeeded())
                .contains("\"x\":\"1.200\"", "\"kg\":2.125");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2", "2.50"})
    void aMapOfIntegersGetsNoDecimalsForTheSakeOfAnother(String bulk) throws IOException {
        String share = "maps/" + bulk;
        loadRow(share + "/boxes", "a,3").succeeded();
        loadRow(share + "/bulk", "a,1.50").succeeded();
        Files.writeString(file, "key,to,x\nb,bulk," + bulk + "\nb,boxes,4");

        assertThat(load("--share", share + "/{to}").failed()).contains("--type 'x=");

        assertThat(hawser("export", "-c", CLUSTER.addresses(), share + "/*").succeeded())
                .hasLineCount(2);
    }

    @Test
    void theColumnsOfAKeyMustAgreeWithTheMapToo() throws IOException {
        Files.writeString(file, "row,tier,box\n1,2,A");
        load("--share", "tuples", "--key", "row,tier", "--type", "row=number", "--type", "tier=number")
                .succeeded();

        assertThat(load("--share", "tuples", "--key", "row,tier").failed()).contains("--type 'row=number'");

        assertThat(hawser("export", "-c", CLUSTER.addresses(), "tuples").succeeded())
                .hasLineCount(2)
                .contains("$keys", "[1,2]");
    }

    @Test
    void aTupleMustAgreeThoughTheRecordsLackItsParts() throws IOException {
        Files.writeString(file, """
                {"share":"parts","collection":"slots","key":["A",2],"value":{"box":"A"}}
                """);
        load().succeeded();
        Files.writeString(file, "row,tier,box\nA,3,B");

        assertThat(load("--share", "parts", "--key", "row,tier").failed()).contains("--type 'tier=number'");
        load("--share", "parts", "--key", "row,tier", "--type", "tier=number", "--add")
                .succeeded();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Line,20,40,45~North,120,310,8~South,95,280,12",
                "Slot,Box~A1,MSKU1~A2,MSKU2~,~B1,MSKU3~B2,MSKU4",
                "Name,City~Ada,Ulm~Bea,Bonn"
            })
    void theFieldsOfAMapProveAHeaderThatNothingElseDoes(String table) throws IOException {
        String share = "proven/" + table.substring(0, 4);
        List<String> lines = List.of(table.split("~", -1));
        Files.write(file, lines.subList(0, 2));
        assertThat(load("--share", share).failed()).contains("--header", "--columns");
        load("--share", share, "--header", "1").succeeded();

        Files.write(file, lines.subList(1, lines.size()));
        assertThat(load("--share", share, "--add").failed()).contains("--header");
        Files.write(file, lines);
        load("--share", share, "--add").succeeded();

        assertThat(hawser("export", "-c", CLUSTER.addresses(), share).succeeded())
                .hasLineCount((int)
                        lines.stream().skip(1).filter(line -> line.length() > 1).count());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"share":"a","collection":"c","kind":"map","key":1,"value":2} | --collection=c   | may be an export
            {"key":1,"v":"1,234"}                                         | --type=v=decimal | may be a decimal mark
            """)
    void recordsThatCanBeReadInTwoWaysAreRefused(String line, String option, String error) throws IOException {
        Files.writeString(file, line);

        assertThat(load("--share", "twofold", option).failed()).contains(error);
    }

    @Test
    void aPlanCanBeSavedCorrectedAndFollowed() throws IOException {
        Files.writeString(file, "slot,zip,kg\nA1,10115,900\n");
        String plan = load("--share", "planned", "--dry-run").succeeded();
        assertThat(hawser.list("planned")).isEmpty();
        Path saved = Files.writeString(file.resolveSibling("plan"), plan.replace("zip=number", "zip=text"));

        assertThat(load("--plan", saved.toString()).succeeded()).startsWith(Files.readString(saved));

        assertThat(hawser("export", "-c", CLUSTER.addresses(), "planned").succeeded())
                .contains("{\"kg\":900,\"slot\":\"A1\",\"zip\":\"10115\"}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s\n%s\n", "[\n  %s,\n  %s\n]\n"})
    void plainRecordsGoWhereTheOptionsSay(String layout) throws IOException {
        String share = "records/" + layout.length();
        Files.writeString(file, layout.formatted("""
                {"bay":"A","n":1,"kg":null,"due":"2027-01-08T13:05:00Z","to":{"x":[0.5,0.12345678901234567890]}}""", """
                {"bay":"B","n":2,"_id":{"$oid":"6b42"},"on":{"$date":{"$numberLong":"-1000"}},"fee":{"$numberDecimal":"1.50"}}"""));
        assertThat(load().failed()).contains("--share");
        assertThat(load("--share", share).failed()).contains("--key");
        assertThat(load("--share", share, "--key", "due").failed())
                .contains("line " + (layout.startsWith("[") ? 3 : 2));

        load("--share", share + "/{bay}", "--key", "n", "--type", "due=instant").succeeded();

        assertThat(hawser("export", "-c", CLUSTER.addresses(), share + "/*")
                        .succeeded()
                        .replace(share, "")
                        .replace('"', '\'')
                        .lines())
                .containsExactly(
                        "{'share':'/A','collection':'slots','kind':'map','key':1,'value':{'bay':'A','due':{'$instant':'2027-01-08T13:05:00Z'},"
                                + "'n':1,'to':{'x':[0.5,{'$decimal':'0.12345678901234567890'}]}}}",
                        "{'share':'/B','collection':'slots','kind':'map','key':2,'value':{'_id':'6b42','bay':'B','fee':{'$decimal':'1.50'},"
                                + "'n':2,'on':{'$instant':'1969-12-31T23:59:59Z'}}}");
    }

    private Ran loadRow(String share, String row) throws IOException {
        Files.writeString(file, "key,x\n" + row);
        return load("--share", share, "--again");
    }

    @Test
    void aFileMayHaveMoreSharesThanASessionCanOpen() throws Exception {
        Files.write(
                file,
                IntStream.range(0, 5_000)
                        .mapToObj(n -> "{\"share\":\"many/" + n + "\",\"collection\":\"c\",\"key\":1,\"value\":1}")
                        .toList());

        assertThat(load().succeeded()).contains("5,000 objects into 5,000 shares");
        assertThat(hawser.open("many/4999")
                        .map("c", Integer.class, Integer.class)
                        .values(hawser.snapshot()))
                .containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "slot,zip,kg,temp,reefer,note\n01,007,21000,-18.5,true,\"Köln, \"\"A\"\"\"\n2,123,900,4,false,\n",
                "\uFEFFsep=;\r\nYard, January;;;;;;\r\n;;;;;;\r\nslot;zip;kg;temp;reefer;note;\r\n01;007;21 000;-18,5;TRUE;\"Köln, \"\"A\"\"\";\r\n;;;;;;\r\n2;123;900;4;FALSE;;",
                "slot\tzip\tkg\ttemp\treefer\tnote \r01\t007\t21,000.0\t-18.5\tTrue\tKöln, \"A\"\r2\t123\t900\t4\tFalse\t\r"
            })
    void tablesAreReadAsSpreadsheetsSaveThem(String table) throws Exception {
        String share = "table/" + table.hashCode();
        Files.writeString(file, table, table.contains("\t") ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8);

        load("--share", share).succeeded();

        assertThat(hawser.open(share).map("slots", Row.class).entries(hawser.snapshot()))
                .isEqualTo(Map.of(
                        "01", new Row("01", "007", 21_000, -18.5, true, Optional.of("Köln, \"A\"")),
                        "2", new Row("2", "123", 900, 4, false, Optional.empty())));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"share":"bad"}~~{"share":"bad","collection":"c"                                 | line 3: each line must be one whole JSON object
            {"share":"bad"}~{"share":"bad","collection":"c","key":1,"value":{"$instant":"x"}} | line 2: 'x' is no instant
            {"share":"bad"}~{"share":"bad","colection":"c","key":1,"value":2}                | line 2: "colection" does not belong
            {"share":"bad"}~{"share":"bad*"}                                                 | line 2: the name 'bad*'
            share,key,kg~bad,a,"1~"~bad,b,2~bad,c,n/a                                        | line 5: 'n/a' is no number
            share;key;kg~bad;a;1~bad;b;1.234                                                 | line 3: '1.234' in the column 'kg' can be read in two ways
            share,key,kg~bad,a,1~bad,b                                                       | line 3: it has 2 cells
            ,share~MSKU1,bad~MSKU2,bad                                                       | line 2: column 1 has no name
            key~MSKU1~share,J~bad,A                                                          | line 3: it has more cells than the lines above
            share,key,kg~bad,a,1~bad,a,2                                                     | line 3: line 2 already has the key
            share,key,kg~bad,a,1~bad,"b,2~bad,c,3                                            | line 3: a quoted cell
            share,key,to~bad,a,Bonn~bad,b,Köln                                               | line 3: this is not text in UTF-8
            """)
    void aBadLineIsNamedAndNothingIsWritten(String lines, String error) throws IOException {
        Files.writeString(file, lines.replace('~', '\n'), StandardCharsets.ISO_8859_1);

        assertThat(load().failed()).contains(error);
        assertThat(hawser.list("bad")).isEmpty();
    }

    private Ran load(String... options) {
        return hawser(Stream.concat(Stream.of("import", "-c", CLUSTER.addresses(), file.toString()), Stream.of(options))
                .toArray());
    }
}
