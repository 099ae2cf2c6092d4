package dev.hawser.kotlin

import dev.hawser.Added
import dev.hawser.DroppedFields
import dev.hawser.MappingException
import dev.hawser.Records
import dev.hawser.StoredAs
import dev.hawser.Update
import dev.hawser.testkit.TestCluster
import java.io.File
import java.math.BigDecimal
import java.net.URLClassLoader
import java.time.LocalDate
import org.assertj.core.api.Assertions.assertThat
import org.assertj.core.api.Assertions.assertThatThrownBy
import org.junit.jupiter.api.AfterAll
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.TestInstance

data class Box(val number: String, val owner: String = "Harborline", val note: String? = "not inspected")

@JvmRecord data class PlainRecord(val number: String)

@JvmRecord data class RecordWithDefault(val tiers: Int = 4)

@JvmRecord data class RenamedRecord(@StoredAs("weightKg") val grossKg: Int)

private data class OldBox(val number: String)

private data class KnownBox(val number: String, val note: String?)

@DroppedFields("owner", "note") private data class LaterBox(val number: String)

private enum class Owner { UNKNOWN }

private data class Owned(val owner: Owner, val note: String?)

private data class Reassigned(var owner: Owner)

private sealed interface Job {
    data class Lift(val boxes: List<Box>, var next: Map<String, Job> = emptyMap()) : Job

    data object Pause : Job
}

private data class Weighed(val kg: Int, val tare: Int = kg / 10) {
    init {
        require(kg >= 0) { "a weight is negative" }
    }
}

@JvmInline private value class Tonnes(val amount: Int)

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KotlinTest {
    private val cluster = TestCluster.start()
    private val hawser = cluster.connect()
    private val share = hawser.create("yard")

    @AfterAll
    fun stop() {
        hawser.close()
        cluster.close()
    }

    @Test
    fun `a missing field gets its default, and a null stays null`() {
        val boxes = share.map("boxes", Box::class.java)
        hawser.run { tx -> boxes.put(tx, "A-1", Box("MSKU1")) }
        hawser.run { tx -> boxes.put(tx, "A-1", boxes.require(tx, "A-1").copy(note = null)) }
        hawser.run { tx -> share.map("boxes", OldBox::class.java).overwrite(tx, "A-2", OldBox("MSKU2")) }

        assertThat(boxes.values(hawser.snapshot())).containsExactly(Box("MSKU1", note = null), Box("MSKU2"))
    }

    @Test
    fun `unknown fields travel with a data class`() {
        val (newer, older) = share.map("moves", Box::class.java) to share.map("moves", OldBox::class.java)
        hawser.run { tx -> newer.put(tx, "a", Box("MSKU1", "Acme")) }
        hawser.run { tx -> older.put(tx, "b", older.require(tx, "a")) }

        assertThat(newer.get(hawser.snapshot(), "b")).isEqualTo(Box("MSKU1", "Acme"))
    }

    @Test
    fun `a copy counts as built, and one by Records keeps unknown fields`() {
        val newer = share.map("copies", Box::class.java)
        val (known, older) = share.map("copies", KnownBox::class.java) to share.map("copies", OldBox::class.java)
        hawser.run { tx -> newer.put(tx, "a", Box("MSKU1", "Acme")) }

        assertThatThrownBy { hawser.run { tx -> older.put(tx, "b", older.require(tx, "a").copy()) } }.hasMessageContaining("Records.with")
        hawser.run { tx -> known.put(tx, "b", Records.with(known.require(tx, "a"), "note", "dented")) }
        hawser.run { tx -> share.map("copies", LaterBox::class.java).put(tx, "a", LaterBox("MSKU2")) }

        assertThat(newer.values(hawser.snapshot())).containsExactly(Box("MSKU2"), Box("MSKU1", "Acme", "dented"))
    }

    @Test
    fun `an unknown constant travels in a val, but not in a var, which may have been given another`() {
        val newer = share.map("owners", Box::class.java)
        val (fixed, mutable) = share.map("owners", Owned::class.java) to share.map("owners", Reassigned::class.java)
        hawser.run { tx -> newer.put(tx, "a", Box("MSKU1", "Acme")) }

        hawser.run { tx -> fixed.put(tx, "b", Records.with(fixed.require(tx, "a"), "note", "dented")) }
        assertThatThrownBy { hawser.run { tx -> mutable.put(tx, "b", mutable.require(tx, "a")) } }.hasMessageContaining("Owner.UNKNOWN")

        assertThat(newer.get(hawser.snapshot(), "b")).isEqualTo(Box("MSKU1", "Acme", "dented"))
    }

    @Test
    fun `sealed types, objects and keys that are data classes come back equal`() {
        data class Shift(val day: LocalDate, val crane: Int)
        val jobs = share.map("jobs", Shift::class.java, Job::class.java)
        val day = LocalDate.of(2027, 1, 5)
        val lift = Job.Lift(listOf(Box("MSKU1")), mapOf("then" to Job.Pause))
        val expected = mapOf(Shift(day, 1) to Job.Pause, Shift(day, 2) to lift)
        hawser.run { tx -> expected.forEach { (shift, job) -> jobs.put(tx, shift, job) } }

        assertThat(jobs.entries(hawser.snapshot())).isEqualTo(expected)
    }

    @Test
    fun `a default may use another field, and a constructor that refuses is quoted`() {
        data class Gross(val kg: Int)
        val weights = share.map("weights", Int::class.java, Weighed::class.java)
        hawser.run { tx -> share.map("weights", Int::class.java, Gross::class.java).put(tx, 1, Gross(500)) }
        assertThat(weights.entries(hawser.snapshot())).isEqualTo(mapOf(1 to Weighed(500, 50)))

        assertThatThrownBy { hawser.run { tx -> weights.update(tx, 1, Update.set("kg", -1)) } }.hasMessageContaining("a weight is negative")
        hawser.run { tx -> share.map("weights", Int::class.java, Gross::class.java).put(tx, 1, Gross(-1)) }
        assertThatThrownBy { weights.get(hawser.snapshot(), 1) }.hasMessageContainingAll("weights/1", "a weight is negative")
    }

    @Test
    fun `an added property is stored only once it leaves its default`() {
        data class First(val kg: Int)
        data class Second(val kg: Int, @Added val tare: Int = 0, @Added val note: String? = null)
        val (older, newer) = share.map("added", First::class.java) to share.map("added", Second::class.java)

        hawser.run { tx -> newer.put(tx, "a", Second(500)) }
        hawser.run { tx -> older.put(tx, "a", older.require(tx, "a").copy(kg = 600)) }
        hawser.run { tx -> newer.put(tx, "b", Second(500, tare = 50)) }

        assertThat(newer.values(hawser.snapshot())).containsExactly(Second(600, 0), Second(500, 50))
        assertThatThrownBy { hawser.run { tx -> older.delete(tx, "b") } }.hasMessageContaining("[tare]")
    }

    @Test
    fun `an added property has no default of its own`() {
        data class Weighed(val kg: Int, @Added val tare: Int = kg / 10)
        data class Held(val kg: Int, @Added val hold: String? = "customs")
        data class Heavy(val kg: Int, @Added val tare: Int = kg / 1000)

        assertThatThrownBy { share.map("x", Weighed::class.java) }.hasMessageContainingAll("Weighed.tare", "tareOrDefault()")
        assertThatThrownBy { share.map("x", Held::class.java) }.hasMessageContaining("Held.hold")
        assertThatThrownBy { hawser.run { tx -> share.map("x", Heavy::class.java).put(tx, "a", Heavy(9_000, 0)) } }.hasMessageContaining("Heavy.tare")
    }

    @Test
    fun `a local index finds a data class by its properties, and by its own equals`() {
        data class Tariff(val amount: BigDecimal, val code: ByteArray)
        data class Owner(val id: Int, val name: String) {
            override fun equals(other: Any?) = other is Owner && id == other.id

            override fun hashCode() = id
        }
        data class Bill(val tariff: Tariff, val owner: Owner)
        val bills = share.map("bills", Bill::class.java)
        hawser.run { tx -> bills.put(tx, "a", Bill(Tariff(BigDecimal("5.00"), byteArrayOf(1)), Owner(1, "Acme"))) }
        val now = hawser.snapshot()

        assertThat(bills.index { it.tariff }.find(now, Tariff(BigDecimal(5), byteArrayOf(1)))).containsOnlyKeys("a")
        assertThat(bills.index { it.tariff }.find(now, Tariff(BigDecimal(6), byteArrayOf(1)))).isEmpty()
        assertThat(bills.index { it.tariff.amount to 1 }.find(now, BigDecimal(5) to 1)).containsOnlyKeys("a")
        assertThat(bills.index { it.owner }.find(now, Owner(1, ""))).containsOnlyKeys("a")
    }

    @Test
    fun `what cannot be shared is explained`() {
        class Plain(val number: String)
        data class Load(val weight: Tonnes)

        assertThatThrownBy { share.map("x", Plain::class.java) }.hasMessageContaining("Use a data class")
        assertThatThrownBy { share.map("x", Load::class.java) }.hasMessageContainingAll("Load.weight", "value class")
    }

    @Test
    fun `without kotlin-reflect the error says to add it`() {
        val path = System.getProperty("java.class.path").split(File.pathSeparator).filter { "kotlin-reflect" !in it }
        URLClassLoader(path.map { File(it).toURI().toURL() }.toTypedArray(), ClassLoader.getPlatformClassLoader()).use {
            val mapperOf = it.loadClass("dev.hawser.client.mapping.ObjectMapper").getMethod("of", Class::class.java)
            for (type in listOf(Box::class.java, RecordWithDefault::class.java, RenamedRecord::class.java)) {
                assertThatThrownBy { mapperOf.invoke(null, it.loadClass(type.name)) }
                    .cause()
                    .hasToString("${MappingException::class.java.name}: To share the Kotlin class ${type.name}, " +
                        "add org.jetbrains.kotlin:kotlin-reflect to the application's dependencies.")
            }
            assertThat(mapperOf.invoke(null, it.loadClass(PlainRecord::class.java.name))).isNotNull
        }
    }

    @Test
    fun `every Kotlin sample in the documents is in this file`() {
        val code = File("src/test/kotlin/dev/hawser/kotlin/KotlinTest.kt").readLines().map(String::trim)
        val samples = Regex("`{3}kotlin\n(.*?)`{3}", RegexOption.DOT_MATCHES_ALL).findAll(File("../../docs/objects.md").readText())

        assertThat(samples.flatMap { it.groupValues[1].lines() }.toList()).isNotEmpty.isSubsetOf(code)
    }
}
