package dev.hawser.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.Reference;
import dev.hawser.server.json.JsonEntry;
import dev.hawser.server.json.TypedJson;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A table is read as it was meant, or refused. In these tables ~ ends a line, ^ is a byte-order mark, and > a tab. */
class CsvTest {
    private final Path path;

    CsvTest(@TempDir Path folder) {
        path = folder.resolve("table");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"192.168.100.201", "01.10", "08.30", "-007", "+49 171 234 567", "12345678901234567.89", "1.5e999"
            })
    void digitsThatANumberWouldChangeStayText(String cell) throws IOException {
        assertThat(read("t.csv", "key;x~a;" + cell, null).get(0).at("/value/x").textValue())
                .isEqualTo(cell);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            t.csv | key,m,kg~a,"12,19",24.500                  | line 2: '24.500' | --decimal-mark , | a={"m":12.19,"kg":24500}
            t.csv | Yard,A~On,1/9/27~,~Slot,1/9/27~A1,full | line 1: | --header 4 | A1={"Slot":"A1","1/9/27":"full"}
            t.csv | key;m;kg~a;12,19;24.500                    | line 2: '24.500' | --decimal-mark , | a={"m":12.19,"kg":24500}
            t.csv | key;m;t~a;12,19;24,512                     | line 2: '24,512' | --decimal-mark , | a={"m":12.19,"t":24.512}
            t.tsv | key>bays>kg~a>1,2>24,500                   | line 2: '24,500' | --type kg=text   | a={"bays":1.2,"kg":"24,500"}
            t.csv | key;m;day~a;12,19;13.10                    | line 2: '12,19'  | --type day=text  | a={"m":12.19,"day":"13.10"}
            t.csv | key;length, m~a;12,19                      | line 1:          | --separator ;    | a={"length, m":12.19}
            t.tsv | key,n~a,1                                  | line 1:          | --separator ,    | a={"n":1}
            t.csv | Yard,Block A~,~key,ok~a,true               | line 1:          | --header 3       | a={"ok":true}
            t.csv | Yard,Block A~,~key,2027~a,1                | line 1:          | --header 3       | a={"2027":1}
            t.csv | Yard,Block A~By,Ann~,~key,to~a,Bonn        | line 1:          | --header 4       | a={"to":"Bonn"}
            t.csv | Report,Draft~~crane,shift1~a,G4~b,G2       | line 1:          | --header 3       | a={"crane":"a","shift1":"G4"} b={"crane":"b","shift1":"G2"}
            t.csv | Report,Draft~Q1,v2~~col1,col2~A1,G4        | line 1:          | --header 4       | A1={"col1":"A1","col2":"G4"}
            t.csv | slot,1~a,2                                 | line 1:          | --header 1       | a={"1":2,"slot":"a"}
            t.csv | key,to~a,Bonn~to,key                       | line 3:          | --header 1       | a={"to":"Bonn"} to={"to":"key"}
            t.csv | May,~,~key,to~a,Bonn~June,~,~key,to        | line 5:          | --header 3       | a={"to":"Bonn"} June={}
            t.csv | key,ok~a,true~b,false~c,n/a                | line 4: 'n/a'    | --type ok=text   | a={"ok":"true"} b={"ok":"false"} c={"ok":"n/a"}
            t.csv | key,n~a,1~b,2~c," "                        | line 4: ' '      | --type n=text    | a={"n":"1"} b={"n":"2"} c={"n":" "}
            t.csv | key,n~a,1~Total ,1                         | row of totals    | --type key=text  | a={"n":1} Total ={"n":1}
            t.tsv | key>n~a>"~b>x~c>"                          | line 2: a quoted cell goes | --quotes none | a={"n":"\\""} b={"n":"x"} c={"n":"\\""}
            t.csv | key;n;m~a;";1~b;x;2~c;";3                  | line 2: a quoted cell goes | --quotes none | a={"n":"\\"","m":1} b={"n":"x","m":2} c={"n":"\\"","m":3}
            t.tsv | key>n~a>"fragile"                          | line 2:          | --quotes none    | a={"n":"\\"fragile\\""}
            t.tsv | key>n~a>C:\\new                             | line 2:          | --escapes none   | a={"n":"C:\\\\new"}
            t.tsv | key>n~a>one\\ntwo                           | line 2:          | --escapes backslash | a={"n":"one\\ntwo"}
            t.csv | key,n~a,"C:\\\\new"                          | line 2:          | --escapes backslash --quotes double | a={"n":"C:\\\\new"}
            t.csv | A-9,Ulm~B-12,Bonn                          | line 1:          | --columns key,to | A-9={"to":"Ulm"} B-12={"to":"Bonn"}
            t.csv | Ada,Ulm~Bea,Bonn                           | line 1:          | --columns key,to | Ada={"to":"Ulm"} Bea={"to":"Bonn"}
            t.csv | Ada,2019~Bea,2020                          | line 1:          | --columns key,n  | Ada={"n":2019} Bea={"n":2020}
            t.csv | key~a~key                                  | line 3:          | --header 1       | a={} key={}
            t.csv | Ada,Ulm~Bea,Ulm                            | line 1:          | --columns key,to | Ada={"to":"Ulm"} Bea={"to":"Ulm"}
            t.tsv | key>n~a>NULL~b>NULL~c>9                    | line 2: NULL     | --null NULL      | a={} b={} c={"n":9}
            t.csv | key,n,m~a,\\N,                              | line 2:          | --null=          | a={"n":"\\\\N"}
            t.tsv | a>Ulm~b>\\N                                 | line 1:          | --columns key,to | a={"to":"Ulm"} b={}
            t.csv | ,key,n~0,a,1~2,b,2                         | line 2:          | --columns ,key,n --header 1 | a={"n":1} b={"n":2}
            t.csv | key,n~a,1~a ,2                             | line 3:          | --type key=text  | a={"n":1} a ={"n":2}
            t.csv | slot,to~~a,Ulm~~b,Bonn                     | line 1:          | --header 1       | a={"slot":"a","to":"Ulm"} b={"slot":"b","to":"Bonn"}
            t.csv | slot,shift1~A1,G4                          | line 1:          | --header 1       | A1={"slot":"A1","shift1":"G4"}
            t.csv | key,dir~a,\\\\nas\\temp                    | line 2:          | --escapes none   | a={"dir":"\\\\\\\\nas\\\\temp"}
            t.csv | key,dir~a,C:\\temp\\new                    | line 2:          | --escapes none   | a={"dir":"C:\\\\temp\\\\new"}
            """)
    void aDoubtIsNamedWithTheOptionThatSettlesIt(
            String name, String table, String error, String option, String expected) throws IOException {
        assertThatThrownBy(() -> read(name, table, null)).hasMessageContainingAll(error, option.split("[ =]", -1)[0]);
        assertEntries(read(name, table, option), expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            t.csv | sep=;~key;length, m~a;12,19                     | a={"length, m":12.19}
            t.tsv | last, first>n~Doe, Jane>1                       | Doe, Jane={"last, first":"Doe, Jane","n":1}
            t.csv | ^key,ok~a,true~^key,ok~b,false~^c,true          | a={"ok":true} b={"ok":false} c={"ok":true}
            t.csv | ^"key","ok"~a,true~^"Key ","OK",~b,false        | a={"ok":true} b={"ok":false}
            t.csv | sep=;~Yard;~;~key;n~a;1~sep=;~Yard;~;~key;n~b;2 | a={"n":1} b={"n":2}
            t.csv | slot,n~~a,1~b,2                                 | a={"slot":"a","n":1} b={"slot":"b","n":2}
            t.csv | key,eur,t~a,12.50,1.234~b,3.25,2                | a={"eur":{"$decimal":"12.50"},"t":1.234} b={"eur":{"$decimal":"3.25"},"t":2}
            t.csv | key,x~a,0.30000000000000004~b,+5                | a={"x":0.30000000000000004} b={"x":5}
            t.tsv | key>n~a>"fragile"cargo~b>5"                     | a={"n":"\\"fragile\\"cargo"} b={"n":"5\\""}
            t.csv | key,dir~a,C:\\Plans                              | a={"dir":"C:\\\\Plans"}
            t.csv | id,name~007,Ada~008,Bea                         | 007={"id":"007","name":"Ada"} 008={"id":"008","name":"Bea"}
            t.csv | slot,due~a,1/9/2027                             | a={"slot":"a","due":"1/9/2027"}
            t.csv | key,sex,unit~a,f,t~b,f,t~c,m,t                  | a={"sex":"f","unit":"t"} b={"sex":"f","unit":"t"} c={"sex":"m","unit":"t"}
            t.csv | "key","to"~"a",""~"b"," "                       | a={} b={"to":" "}
            t.csv | ,slot,n~0,a,1~1,b,2                             | a={"slot":"a","n":1} b={"slot":"b","n":2}
            t.csv | key,"it's \\=#",ü~a,1,2                           | a={"it's \\\\=#":1,"ü":2}
            t.csv | key,$decimal~a,1                                | a={"$record":{"$decimal":1}}
            """)
    void aTableThatLeavesNoDoubtNeedsNoOption(String name, String table, String expected) throws IOException {
        assertEntries(read(name, table, null), expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Line,share,20,40~a,s,120,310~b,s,95,280 |
            Slot,share~a,s~,~b,s                    |
            Line,Block,20~a,A,120~b,A,95            | --share yard/{block}
            Slot,Due~a,1/9/2027~,~b,2/9/2027        | --share s --type Due=date:d/M/yyyy
            """)
    void aHeaderThatHasANameWhichTheCommandLooksForLeavesNoDoubt(String table, @Nullable String options)
            throws IOException {
        Files.writeString(path, table.replace('~', '\n'));
        String[] arguments = options == null ? new String[0] : options.split(" ", -1);
        var entries = new CsvEntries(
                new TextFile(path, "t.csv", null), CommandLine.populateCommand(new CsvOptions(), arguments));

        List<String> keys = new ArrayList<>();
        entries.forEach(line -> keys.add(
                CollectionKey.describe(Objects.requireNonNull(line.entry().get().key()))));
        assertThat(keys).containsExactly("t/a", "t/b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--key Vessel", "--type Vessel=text"})
    void aTitleThatHasThatNameTooIsNotTakenForTheHeader(String option) {
        assertThatThrownBy(() -> read("t.csv", "Vessel,All~,~Vessel,Berth~Ada,North", option))
                .hasMessageContaining("--header 3");
    }

    /** PostgreSQL and MySQL have written these forms of one table, apart from the line ends. */
    static Stream<Arguments> dumps() {
        String columns = "--columns key,kg,reefer,note";
        String text =
                "a>\\N>t>two\\nlines\\tx~b>900>f>\"~c>\\N>\\N>C:\\\\new~d>\\N>t>\"~e>\\N>t>~f>\\N>t> ~g>\\N>t>\\\\N~h>\\N>t>\\N";
        String mysql =
                "a>\\N>1>two\\\nlines\\>x~b>900>0>\"~c>\\N>\\N>C:\\\\new~d>\\N>1>\"~e>\\N>1>~f>\\N>1> ~g>\\N>1>\\\\N~h>\\N>1>\\N";
        return Stream.of(
                Arguments.of("key>kg>reefer>note~" + text, null),
                Arguments.of(text, columns),
                Arguments.of(
                        "key,kg,reefer,note~a,,t,\"two\nlines>x\"~b,900,f,\"\"\"\"~c,,,C:\\new~d,,t,\"\"\"\"~e,,t,\"\"~f,,t, ~g,,t,\\N~h,,t,",
                        "--null= --escapes none"),
                Arguments.of(mysql, columns + " --type reefer=boolean"),
                Arguments.of(
                        "\"a\",\\N,1,\"two\\\nlines>x\"~\"b\",900,0,\"\\\"\"~\"c\",\\N,\\N,\"C:\\\\new\"~\"d\",\\N,1,\"\\\"\"~\"e\",\\N,1,\"\""
                                + "~\"f\",\\N,1,\" \"~\"g\",\\N,1,\"\\\\N\"~\"h\",\\N,1,\\N",
                        columns + " --type reefer=boolean --escapes backslash --quotes double"));
    }

    @ParameterizedTest
    @MethodSource("dumps")
    void aDatabasesDumpKeepsItsNullsEscapesQuotesAndBooleans(String table, @Nullable String options)
            throws IOException {
        assertEntries(read("dump", table, options), """
                a={"reefer":true,"note":"two\\nlines\\tx"} b={"kg":900,"reefer":false,"note":"\\""} c={"note":"C:\\\\new"} \
                d={"reefer":true,"note":"\\""} e={"reefer":true,"note":""} f={"reefer":true,"note":" "} \
                g={"reefer":true,"note":"\\\\N"} h={"reefer":true}""");
    }

    @Test
    void versionsThatAllHaveTwoDecimalsKeepTheirLastZero() throws IOException {
        assertThat(read("t.csv", "key,v~a,1.10~b,1.11", null)
                        .get(0)
                        .at("/value/v")
                        .toString())
                .contains("1.10");
    }

    @Test
    void whatMayBePricesOrVersionsKeepsItsDigitsUntilItsTypeIsGiven() throws IOException {
        String table = "key,v~a,1.9~b,1.10";

        assertEntries(read("t.csv", table, null), """
                a={"v":{"$decimal":"1.9"}} b={"v":{"$decimal":"1.10"}}""");
        assertEntries(read("t.csv", table, "--type v=number"), "a={\"v\":1.9} b={\"v\":1.1}");
    }

    @Test
    void numbersThatCanBeReadInTwoWaysStayTextAndTheOptionIsNamed() throws IOException {
        String table = "key,t~a,24.512~b,8";

        assertEntries(read("t.csv", table, null), "a={\"t\":\"24.512\"} b={\"t\":\"8\"}");
        assertThat(plan(open("t.csv", table, null))).contains("'24.512'", "Give --decimal-mark");
        assertEntries(read("t.csv", table, "--decimal-mark ."), "a={\"t\":24.512} b={\"t\":8}");
        assertEntries(read("t.csv", table, "--decimal-mark ,"), "a={\"t\":24512} b={\"t\":8}");
        assertThatThrownBy(() -> read("t.csv", table, "--type t=number"))
                .hasMessageContainingAll("line 2: '24.512'", "--decimal-mark");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Slot,Box,Due~A1,MSKU1,1/9/2027~A2,MSKU2,1/9/2027~,,~B1,MSKU3,12/9/2027",
                "Slot,Box,Due~A1,MSKU1,1/9/2027~,,~A2,MSKU2,1/9/2027~B1,,1/9/2027",
                "Slot,To~,~A1,Ulm~A2,New York~B1,Bonn"
            })
    void anEarlyEmptyRowAmongLikeEntriesLosesNone(String table) throws IOException {
        assertThatThrownBy(() -> read("t.csv", table, null)).hasMessageContaining("--header 1");
        assertThat(read("t.csv", table, "--header 1"))
                .map(entry -> entry.path("key").asText())
                .containsExactly("A1", "A2", "B1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            number | 99999999999999.99      | {"$decimal":"99999999999999.99"}
            json   | [12345678901234567.89] | [{"$decimal":"12345678901234567.89"}]
            json   | 9007199254740993e0     | {"$decimal":"9007199254740993"}
            json   | [0.1]                  | [0.1]
            """)
    void aTypeChangesNoDigit(String type, String cell, String stored) throws IOException {
        assertEntries(read("t.csv", "key;v~a;" + cell, "--type v=" + type), "a={\"v\":" + stored + "}");
    }

    /** The first three are as PostgreSQL prints them, and the others have the fewest digits that name their float. */
    @Test
    void aColumnOfFloatsOfAnySizeIsNoText() throws IOException {
        List<String> cells = new ArrayList<>(List.of("9.999999999999999e+22", "5e-324", "9.250591593965515e+16"));
        var random = new Random(1);
        while (cells.size() < 2_000) {
            double drawn = random.nextDouble() * Math.pow(10, random.nextInt(-40, 40));
            IntStream.range(1, 17)
                    .mapToObj(
                            digits -> new BigDecimal(drawn).round(new MathContext(digits + 1, RoundingMode.HALF_EVEN)))
                    .filter(printed -> printed.doubleValue() == drawn && printed.scale() != 0)
                    .findFirst()
                    .ifPresent(printed -> cells.add(printed.toString()));
        }
        var table = new StringBuilder("key,x");
        IntStream.range(0, cells.size()).forEach(row -> table.append("~k" + row + "," + cells.get(row)));

        assertThat(read("t.csv", table.toString(), null))
                .map(entry -> entry.at("/value/x"))
                .noneMatch(value -> value.isTextual() || value.has("$decimal"))
                .map(value ->
                        Double.valueOf(value.isObject() ? value.path("$float").asText() : value.asText()))
                .isEqualTo(cells.stream().map(Double::valueOf).toList());
    }

    @Test
    void aYearOfTwoDigitsNeedsItsCentury() throws IOException {
        String table = "key,born~a,3/4/87~b,3/4/05";

        assertThatThrownBy(() -> read("t.csv", table, "--type born=date:d/M/yy"))
                .hasMessageContaining("d/M/yy@");
        assertThatThrownBy(() -> read("t.csv", table, "--type born=date:d/M/y")).hasMessageContaining("'3/4/87'");
        assertEntries(
                read("t.csv", table, "--type born=date:d/M/yy@1950"),
                "a={\"born\":\"1987-04-03\"} b={\"born\":\"2005-04-03\"}");
    }

    @Test
    void aRepeatedHeaderIsNamed() throws IOException {
        assertThat(plan(open("t.csv", "key,n~a,1~key,n~b,2", null))).contains("Line 3");
    }

    @Test
    void randomTablesOfAnyCountryAreReadWithAllTheirDigitsOrTheDoubtIsNamed() throws IOException {
        int tables = 600;
        int inDoubt = 0;
        for (int seed = 0; seed < tables; seed++) {
            var random = new Random(seed * 7_919L);
            Locale locale = List.of(Locale.US, Locale.GERMANY, Locale.FRANCE).get(random.nextInt(3));
            String separator = List.of(",", ";", "\t").get(random.nextInt(3));
            int[] scales = {random.nextInt(5), random.nextInt(5)};
            String format = random.nextBoolean() ? "%,." : "%.";
            List<List<BigDecimal>> numbers = new ArrayList<>();
            List<String> cells = new ArrayList<>();
            List<String> codes = new ArrayList<>();
            var table = new StringBuilder(String.join(separator, "key", "code", "x", "y"));
            for (int row = 0, rows = 1 + random.nextInt(4); row < rows; row++) {
                numbers.add(Stream.of(scales[0], scales[1])
                        .map(scale -> BigDecimal.valueOf(random.nextInt() >> random.nextInt(32), scale))
                        .toList());
                codes.add(List.of("0%2$d.30", "192.168.%d.20%d", "+49 %d 234 56%d", "-0%d%d")
                        .get(seed % 4)
                        .formatted(100 + random.nextInt(100), random.nextInt(10)));
                table.append("~k").append(row).append(separator).append(codes.get(row));
                for (BigDecimal number : numbers.get(row)) {
                    String cell = String.format(locale, format + number.scale() + "f", number);
                    cells.add(cell);
                    table.append(separator).append(cell.contains(separator) ? '"' + cell + '"' : cell);
                }
            }
            String told;
            List<JsonNode> withoutOptions = List.of();
            try {
                told = plan(open("t.csv", table.toString(), null));
                withoutOptions = read("t.csv", table.toString(), null);
            } catch (IllegalArgumentException doubt) {
                told = doubt.toString();
            }
            boolean isInDoubt = told.contains("Give --decimal-mark");
            inDoubt += isInDoubt ? 1 : 0;
            List<JsonNode> entries = read(
                    "t.csv",
                    table.toString(),
                    isInDoubt ? "--decimal-mark " + (locale.equals(Locale.US) ? "." : ",") : null);
            assertThat(entries).hasSameSizeAs(codes);
            for (int row = 0; row < entries.size(); row++) {
                JsonNode value = entries.get(row).path("value");
                assertThat(value.path("code").textValue()).as("%s", table).isEqualTo(codes.get(row));
                assertThatItKeeps(numbers.get(row).get(0), value.path("x"), table);
                assertThatItKeeps(numbers.get(row).get(1), value.path("y"), table);
            }
            for (int i = 0; i < 2 * withoutOptions.size(); i++) {
                JsonNode value = withoutOptions.get(i / 2).path("value").path(i % 2 == 0 ? "x" : "y");
                if (value.isTextual()) {
                    assertThat(value.textValue()).as("%s", table).isEqualTo(cells.get(i));
                } else {
                    assertThatItKeeps(numbers.get(i / 2).get(i % 2), value, table);
                }
            }
        }
        assertThat(inDoubt).isBetween(1, tables / 4);
    }

    /** A float prints 2.0 as 2, and 0.0002 as 2.0E-4. */
    private static void assertThatItKeeps(BigDecimal cell, JsonNode value, CharSequence table) {
        var stored = new BigDecimal((value.isObject() ? value.elements().next() : value).asText());
        assertThat(stored).as("%s", table).isEqualByComparingTo(cell);
        if (cell.scale() > 1) {
            assertThat(stored.scale()).as("%s", table).isGreaterThanOrEqualTo(cell.scale());
        }
    }

    private static void assertEntries(List<JsonNode> entries, String expected) throws IOException {
        String[] each = expected.split("(?<=}) ", -1);
        assertThat(entries).hasSameSizeAs(each);
        for (int i = 0; i < each.length; i++) {
            String[] parts = each[i].split("=", 2);
            assertThat(entries.get(i).path("key").asText()).isEqualTo(parts[0]);
            assertThat(JsonLines.JSON.readTree(entries.get(i).path("value").toString()))
                    .isEqualTo(JsonLines.JSON.readTree(parts[1]));
        }
    }

    /** Returns the lines that an export of the table would have. Its printed plan must give the same, whatever the file's name. */
    private List<JsonNode> read(String name, String table, @Nullable String options) throws IOException {
        CsvEntries entries = open(name, table, options);
        List<JsonNode> lines = linesOf(entries);
        CsvOptions planned = Plan.read(Files.writeString(path.resolveSibling("plan"), plan(entries)));
        assertThat(linesOf(new CsvEntries(new TextFile(path, "other", null), planned)))
                .as(plan(entries))
                .isEqualTo(lines);
        return lines;
    }

    private static String plan(CsvEntries entries) {
        var plan = new Plan();
        entries.addTo(plan);
        return plan.toString();
    }

    private static List<JsonNode> linesOf(CsvEntries entries) throws IOException {
        List<JsonNode> lines = new ArrayList<>();
        entries.forEach(line -> {
            JsonEntry entry;
            try {
                entry = line.entry().get();
            } catch (IllegalArgumentException bad) {
                throw new IllegalArgumentException("line " + line.number() + ": " + bad.getMessage(), bad);
            }
            JsonNode shown = JsonEntry.toJson(
                    entry.share(),
                    Objects.requireNonNull(entry.key()),
                    entry.object(),
                    new TypedJson(Reference::generation));
            lines.add(assertDoesNotThrow(() -> JsonLines.JSON.readTree(shown.toString())));
        });
        return lines;
    }

    private CsvEntries open(String name, String table, @Nullable String options) throws IOException {
        Files.writeString(
                path, table.replace("~", "\r\n").replace('^', '\uFEFF').replace('>', '\t'));
        String[] arguments = ("--share s" + (options == null ? "" : " " + options)).split(" ", -1);
        return new CsvEntries(new TextFile(path, name, null), options(arguments));
    }

    private static CsvOptions options(String[] arguments) {
        var options = new CsvOptions();
        new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments);
        return options;
    }
}
