package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.job.Selection;

/** After a withdrawal, the archive owes what it would if that erasure had never been announced. */
class WithdrawnErasureTest extends OnErasures {

    private static final List<Selection> OVERLAPPING = List.of(tenants(3), idsBefore(3), matching("id", 2, 3));

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
    void oneOfThreeOverlappingErasuresIsCarriedOut(int kept, boolean begun) throws Exception {
        releaseAll();
        Predicate<Row> selected = List.<Predicate<Row>>of(
                        row -> row.workspace() == 3, row -> row.id() < 3, row -> row.id() > 1)
                .get(kept);
        List<ActRecord> acts = new ArrayList<>();
        for (Selection rows : OVERLAPPING) {
            acts.add(erase(rows));
            if (begun && acts.size() == kept + 1) {
                site.write(
                        archive(3),
                        Row.all(3).stream().filter(row -> row.id() != 2).toList());
            }
        }
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(
                    archive(workspace),
                    Row.all(workspace).stream().filter(selected.negate()).toList());
        }
        assertThat(new Auditor(site).findings()).isEqualTo(PASSED);

        acts.remove(kept);
        for (ActRecord mistake : acts) {
            recorded(withdraw(mistake));
            assertThat(new Auditor(site).findings()).isEqualTo(PASSED);
        }

        passes();
        site.delete(archive(0));
        assertThat(damaged()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itHasSelectedALateRowBesideThoseOfAnotherErasure(boolean compacted) throws Exception {
        site.verify();
        site.certificate(0);
        site.write(archive(3) + (compacted ? "" : "-late"), Row.range(3, compacted ? 1 : 4, 4));
        ActRecord mistake = erase(tenants(3));
        erase(matching("body", "body 3/1"));
        site.write(archive(3), Row.range(3, 2, 3));

        recorded(withdraw(mistake));

        passes();
        site.write(archive(3), Row.range(3, 3, 3));
        assertThat(audit().lastAudit().passed()).isFalse();
    }

    @Test
    void twoOverlappingErasuresAreBothWithdrawn() throws Exception {
        releaseAll();
        passes();
        for (ActRecord mistake : List.of(erase(tenants(3)), erase(matching("body", "body 3/1")))) {
            recorded(withdraw(mistake));
        }
        passes();

        site.write(archive(3), Row.range(3, 2, 3));

        assertThat(damaged()).containsExactly("3 3 2");
    }

    @Test
    void itCameAfterATopUpThatHadBuiltOnAnotherErasure() throws Exception {
        releaseAll();
        ActRecord first = erase(tenants(3));
        site.write(archive(3), Row.range(3, 2, 3));
        writeLate(0, 4);
        releaseAll();

        recorded(withdraw(erase(tenants(0))));

        assertThat(withdraw(first).code()).isEqualTo(Code.OBLIGATION_RELEASED);
        passes(2);
        site.delete(archive(0) + "-4");
        assertThat(audit().lastAudit().passed()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 3", "0, 0", "0, 3"})
    void topUpsWereReleasedWhileItsRowsWereGoing(int left, int lateTenant) throws Exception {
        releaseAll();
        ActRecord mistake = erase(tenants(3, 4));
        site.write(archive(3), Row.range(3, 1, left));
        for (int id : List.of(4, 5)) {
            writeLate(lateTenant, id);
            releaseAll();
        }

        for (int workspace : List.of(0, 3)) {
            site.delete("archive/workspace=" + workspace);
            site.write(archive(workspace), Row.range(workspace, 1, workspace == lateTenant ? 5 : 3));
        }
        takeBack(mistake);

        passes();
        site.write(archive(lateTenant), Row.range(lateTenant, 1, 4));
        assertThat(damaged()).containsExactly(lateTenant + " 5 4");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aWholeExportWasReleasedOnceItsRowsHadGone(int lastId) throws Exception {
        releaseAll();
        ActRecord mistake = erase(tenants(3, 4));
        site.delete(archive(3));
        site.writeBoth(0, Row.all(0));
        if (lastId == 4) {
            writeLate(0, lastId);
        }
        releaseAll();

        site.delete("archive/workspace=0");
        site.write(archive(0), Row.range(0, 1, lastId));
        site.write(archive(3), Row.all(3));
        takeBack(mistake);

        passes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orBeforeTheyHadGoneAndWithALateOneAmongThem(boolean redacts) throws Exception {
        releaseAll();
        ActRecord mistake = erase(redacts ? setting(tenants(3), "body", null) : tenants(3));
        for (int workspace : List.of(0, 3)) {
            site.write(Site.source(workspace) + "-again", Row.all(workspace));
        }
        writeLate(3, 4);
        releaseAll();
        recorded(withdraw(mistake));

        site.delete("archive/workspace=3");
        site.write(archive(3), Row.range(3, 1, 4));

        passes();
        site.write(archive(3), Row.range(3, 2, 4));
        assertThat(damaged()).containsExactly("3 4 3");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aLossWasAcceptedMeanwhile(boolean overlapping, boolean wholeShard) throws Exception {
        releaseAll();
        passes();
        ActRecord mistake = erase(overlapping ? idsBefore(2) : tenants(3));
        site.delete(archive(0));
        recorded(wholeShard ? ask(null, true, false, 0) : ask(tenants(0), true, false));

        recorded(withdraw(mistake));

        passes();
        site.write(archive(3), Row.range(3, 2, 3));
        assertThat(damaged()).containsExactly("3 3 2");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 1})
    void aSelectedLateRowWasVerifiedBeforeAndDuringIt(int left) throws Exception {
        releaseAll();
        writeLate(3, 4);
        site.verify();
        ActRecord mistake = erase(tenants(3));
        site.write(archive(3), Row.range(3, 1, left).reversed());
        assertThat(site.verify().shards().getFirst().topUp()).isNotNull();
        recorded(withdraw(mistake));
        site.write(archive(3), Row.all(3));
        passes();
        site.write(archive(3) + "-twice", Row.range(3, 4, 4));
        assertThat(audit().lastAudit().passed()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"kept", "deleted", "half deleted", "accepted"})
    void soWasAnOwedOneWhoseExportWas(String export) throws Exception {
        releaseAll();
        writeLate(3, 4);
        writeLate(3, 5);
        site.verify();
        if (export.equals("accepted")) {
            recorded(ask(null, true, false, 0));
        } else {
            assertThat(site.check(0, null).refusal()).isNull();
        }
        ActRecord mistake = erase(tenants(3));
        site.write(archive(3), Row.range(3, 2, 3));
        for (int id = export.equals("deleted") ? 4 : 5; export.endsWith("deleted") && id <= 5; id++) {
            site.delete(Site.source(3) + "-" + id);
        }
        writeLate(3, 6);
        releaseAll();
        site.write(archive(3), Row.all(3));
        takeBack(mistake);

        for (int last : List.of(4, 5)) {
            site.write(archive(3) + "-twice", Row.range(3, 4, last));
            assertThat(audit().lastAudit().passed()).isFalse();
        }
        site.delete(archive(3) + "-twice");
        passes();
        site.delete(archive(3) + "-5");
        assertThat(audit().lastAudit().passed()).isFalse();
    }

    /** Each step certifies, deletes the export of a late row, or adds a selected late row, with or without one of another tenant. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "+4 b5 c x4",
                "+4 +5 c x4",
                "+4 b5 c x4 +6",
                "+4 +5 c x4 b6",
                "b4 c +5 c x5",
                "+4 c +5 c x4",
                "+4 c x4 b5",
                "+4 c"
            })
    void orOneThatWasCertifiedDuringIt(String steps) throws Exception {
        releaseAll();
        ActRecord mistake = erase(tenants(3));
        site.write(archive(3), Row.range(3, 2, 3));
        List<Integer> late = new ArrayList<>();
        for (String step : Splitter.on(' ').split(steps)) {
            if (step.equals("c")) {
                site.verify();
                site.certificate(0);
            } else if (step.startsWith("x")) {
                site.delete(Site.source(3) + "-" + step.substring(1));
            } else {
                late.add(Integer.parseInt(step.substring(1)));
                writeLate(3, late.getLast());
                if (step.startsWith("b")) {
                    writeLate(0, late.getLast());
                }
            }
        }
        releaseAll();
        site.write(archive(3), Row.all(3));
        takeBack(mistake);

        for (int id : late) {
            site.write(archive(3) + "-" + id, List.of(Row.of(3, id), Row.of(3, id)));
            assertThat(audit().lastAudit().passed()).as("%d twice", id).isFalse();
            site.delete(archive(3) + "-" + id);
            assertThat(audit().lastAudit().passed()).as("without %d", id).isFalse();
            site.write(archive(3) + "-" + id, Row.range(3, id, id));
        }

        passes();
    }

    /** A withdrawal across such a gate is refused, and the steps that the refusal names make the rows that were put back owed. */
    private void takeBack(ActRecord mistake) throws Exception {
        assertThat(withdraw(mistake).code()).isEqualTo(Code.OBLIGATION_RELEASED);
        recorded(retire(mistake));
        assertThat(new Auditor(site).findings()).startsWith("0 released-rows-differ");
        recorded(ask(null, true, false, 0, 1));
    }
}
