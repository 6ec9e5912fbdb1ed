package shardproof.control.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import shardproof.api.Request;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.custody.export.OnRestores;
import shardproof.rules.custody.Erasure;

/**
 * An operator erases, withdraws, loses, mends and tops up rows, and saves states and bundles on the way. Then an earlier state
 * comes back, runs some commands, and gets the bundles in any order. It must pass no archive that the latest bundle fails,
 * and must pass the present one wherever that bundle does.
 */
@Tag("slow")
class RandomRestoresTest extends OnRestores {
    private static final int STEPS = 9;

    /** Two share a shard, so that acts meet. */
    private static final List<Integer> TENANTS = List.of(0, 0, 3, 3, 1);

    private final List<String> story = new ArrayList<>();
    private final List<Integer> announced = new ArrayList<>();
    private final List<Backup> archives = new ArrayList<>();
    private final Random random = new Random(0);
    private int lateId = 100;

    static IntStream seeds() {
        int first = Integer.getInteger("restores.seed", 0);
        return IntStream.range(first, first + Integer.getInteger("restores.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRestoredLedgerIsAsStrictAsTheLatestBundle(int seed) throws Exception {
        random.setSeed(new Random(seed).nextLong());
        releaseAll();
        audit();
        archives.add(new Backup("archive"));
        List<Backup> states = new ArrayList<>();
        List<Path> bundles = new ArrayList<>();
        int bundled = random.nextInt(STEPS);
        for (int step = 0; step < STEPS; step++) {
            states.add(new Backup("state"));
            if (step == bundled) {
                story.add("bundle");
                bundles.add(bundle());
            }
            story.add(step + ": " + play(TENANTS.get(random.nextInt(TENANTS.size()))));
        }
        Path latest = bundle();
        bundles.add(latest);
        var lostState = new Backup("state");
        boolean anyOpen = ledger().hasOpenErasures();

        int earlier = random.nextInt(STEPS);
        states.get(earlier).putBack();
        story.add("back to before " + earlier);
        for (int commands = random.nextInt(3); commands > 0; commands--) {
            story.add(look());
        }
        Collections.shuffle(bundles, random);
        story.add(bundles.getFirst().equals(latest) ? "latest bundle first" : "latest bundle last");
        restore(bundles.toArray(Path[]::new));
        var restored = new Backup("state");

        try (Auditor.Lent bundle = new Auditor(site).lend(latest)) {
            assertThat(passed(findings())).as("%s", story).containsAll(passed(bundle.findings()));
            for (Backup archive : archives) {
                archive.putBack();
                restored.putBack();
                List<String> unexcused = new ArrayList<>(passed(findings()));
                unexcused.removeAll(passed(bundle.findings()));
                // A bundle has no selector, so only a ledger can pass an erasure that is half done.
                if (anyOpen && !unexcused.isEmpty()) {
                    lostState.putBack();
                    unexcused.removeAll(findings());
                }
                assertThat(unexcused)
                        .as("archive %d of %s", archives.indexOf(archive), story)
                        .isEmpty();
            }
        }
    }

    /** Any act may be refused, which is part of the story. */
    private String play(int tenant) throws Exception {
        List<Erasure> open = ledger().state("notes").custody().erasures();
        int move = random.nextInt(open.isEmpty() ? 7 : 12);
        if (move < 2) {
            ask(tenants(tenant), false, false);
            announced.add(tenant);
            return "erase " + tenant;
        } else if (move < 5) {
            String change = Files.exists(site.path(archive(tenant))) ? remove(tenant) : mend(tenant);
            ask(tenants(tenant), true, false);
            return change + " and accept";
        } else if (move < 6) {
            return topUp(tenant);
        } else if (move < 8) {
            return look();
        } else if (move < 10) {
            return remove(announced.getLast());
        }
        String removed = random.nextBoolean() ? remove(announced.getLast()) + " and " : "";
        int which = random.nextInt(open.size());
        site.call(new Request.Withdraw(null, List.of(), List.of(open.get(which).id()), "a mistake", false));
        return removed + "withdraw erasure " + which;
    }

    private String topUp(int tenant) throws IOException {
        writeLate(tenant, lateId++);
        archives.add(new Backup("archive"));
        site.verify();
        boolean released =
                random.nextBoolean() && site.release(tenant % Site.SHARDS, null).refusal() == null;
        if (released) {
            site.delete("source/shard=" + tenant % Site.SHARDS);
        }
        return "top up " + tenant + (released ? " and release" : "");
    }

    private String remove(int tenant) throws IOException {
        String folder = "archive/workspace=" + tenant;
        if (Files.exists(site.path(folder))) {
            site.delete(folder);
            archives.add(new Backup("archive"));
        }
        return "remove " + tenant;
    }

    private String mend(int tenant) throws IOException {
        site.write(archive(tenant), Row.all(tenant));
        archives.add(new Backup("archive"));
        return "mend " + tenant;
    }

    private String look() throws InterruptedException {
        if (random.nextInt(3) == 0) {
            site.verify();
            return "verify";
        }
        audit();
        return "audit";
    }

    private static List<String> passed(List<String> findings) {
        return findings.stream().filter(PASSED::contains).toList();
    }
}
