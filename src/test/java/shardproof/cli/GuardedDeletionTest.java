package shardproof.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.store.Place;
import shardproof.store.S3Server;

/** The manual's script keeps a source file that was overwritten after its release. A list has no earlier release's files. */
@Tag("slow")
@Tag("tools")
class GuardedDeletionTest {
    /** Each test has a bucket of its own in these. */
    private static final Map<Server, S3Server> SERVERS = new EnumMap<>(Server.class);

    private static final AtomicInteger BUCKETS = new AtomicInteger();

    /**
     * Makes the bucket. {@code upload} puts the folder {@code source} into it, for a fraction of what the AWS CLI takes. It retries
     * as the CLI does, since a new SeaweedFS may give a further bucket no volume for fifteen seconds.
     */
    private static final String BUCKET = """
            IFS=/ read -r _ _ bucket prefix <<< "$TOP"
            put() {
              curl --silent --show-error --retry 3 --fail --fail-early --globoff --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 --request PUT \\
                --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" "$@" > /dev/null
            }
            upload() {
              find source -type f | jq -Rr --arg top "$AWS_ENDPOINT_URL/$bucket/" \\
                '"upload-file = \\(@json)", "url = \\($top + (. / "/" | map(@uri) | join("/")))"' | put --parallel --parallel-max 8 --config -
            }
            put "$AWS_ENDPOINT_URL/$bucket"
            """;

    private static final String VERSIONING = """
            aws s3api put-bucket-versioning --bucket "$bucket" --versioning-configuration Status=Enabled
            put --data older "$AWS_ENDPOINT_URL/$bucket/source/b"
            """;

    /** Keeps the AWS CLI from sending any request, whatever the script does. */
    private static final String ONLY_SIGNING = """
            aws() { [[ "$1 $2" == "s3 presign" ]] && command aws "$@"; }
            export -f aws
            """;

    private static final String UPLOAD = """
            upload
            sed -i "s#path: source/#rows: counts.csv\\n  path: $TOP#" job.yaml
            """;

    private static final String RELEASE = """
            list=../evidence/released.files.jsonl
            release() { shardproof verify job.yaml --shards "$1" --release --out ../evidence --state ../state > /dev/null; }
            release 0
            cp "$list" ../first
            release 1
            changed=$(jq -rs 'last.path' "$list")
            grep shard=000 "$list" || true
            """;

    /** Keeps all that the store answers. */
    private static final String DELETE_ALL_BUT_OTHERS = """
            upload
            (cd source && find * -type f ! -name 'other*') |
              jq -Rc '{path: (env.TOP + .), etag: "d41d8cd98f00b204e9800998ecf8427e", at: [env.AWS_ENDPOINT_URL]}' > list
            aws() ( set -o pipefail; command aws "$@" | tee -a answers )
            export -f aws
            delete-released list
            """;

    /** Lists the objects {@code $NAME} and {@code b} as a release would. The first can be written again, once. */
    private static final String TWO_OBJECTS = """
            mkdir source; echo rows | tee "source/$NAME" > source/b
            upload
            aws s3api list-objects-v2 --bucket "$bucket" --prefix "$prefix" | jq -c --arg top "s3://$bucket/" \\
              '.Contents[] | {path: ($top + .Key), etag: .ETag, lastModified: .LastModified, at: [env.AWS_ENDPOINT_URL]}' > list
            write_again() {
              if grep -q '/a' "$lane/request" && mkdir once 2> /dev/null; then
                sleep 1; command aws s3 cp --quiet "source/$NAME" "$TOP$NAME"
              fi
            }
            """;

    private static final String DELETE_AND_SHOW = """
            export -f aws write_again
            delete-released list || echo stopped
            command aws s3api list-objects-v2 --bucket "$bucket" --prefix "$prefix" | jq -r '.Contents[]?.Key / "/" | last'
            """;

    @TempDir
    Path root;

    /** MinIO ignores the conditions of a deletion. */
    enum Server {
        MINIO,
        MIRROR,
        SEAWEED_FS;

        S3Server started() throws IOException {
            if (!SERVERS.containsKey(this)) {
                SERVERS.put(this, this == SEAWEED_FS ? S3Server.seaweedFs() : S3Server.minio());
            }
            return requireNonNull(SERVERS.get(this));
        }
    }

    @AfterAll
    static void stopServers() throws IOException {
        for (S3Server server : SERVERS.values()) {
            server.close();
        }
        SERVERS.clear();
    }

    @Test
    void onADisk() throws Exception {
        assertOnlyTheChangedFileStays(generated() + RELEASE + """
                echo later > "$changed"
                delete-released ../absent && echo passed
                delete-released ../first
                delete-released "$list" || echo stopped
                cat "$changed"
                find source -name '*.parquet*' | wc -l
                """, Map.of());
    }

    @Test
    void anObjectWithoutAPlaceIsNotDeleted() throws Exception {
        Files.writeString(root.resolve("list"), "{\"path\": \"s3://bucket/a\", \"etag\": \"a\", \"at\": []}");

        assertThat(Manual.bash("aws() { false; }; export -f aws; delete-released list", root, Map.of())
                        .expect(2)
                        .err())
                .contains("cannot tell s3://bucket/a from a copy");
    }

    @Test
    void aCallWithFurtherWordsDeletesNothing() throws Exception {
        assertThat(Manual.bash(generated() + RELEASE + """
                        delete-released "$list" --dry-run || echo $?
                        delete-released ../first "$list" || echo $?
                        jq -r .path ../first "$list" | xargs -d '\\n' ls > /dev/null && echo whole
                        """, root, Map.of())
                        .expect(0)
                        .out()
                        .lines())
                .containsExactly("2", "2", "whole");
    }

    /** After the edit, the certificate names no place for the source. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "sed -i \"s#path: $TOP.*#&\\n  shards: {1: {path: '${TOP}shard=001/'}}#\" job.yaml; release 1"
            })
    void aMirrorKeepsItsFiles(String edit) throws Exception {
        Map<String, String> environment = environmentOf(Server.MINIO);
        Server.MIRROR.started().environment().forEach((name, value) -> environment.put("MIRROR_" + name, value));
        assertThat(Manual.bash(BUCKET + generated() + UPLOAD + RELEASE + edit + """

                        mirrored() (
                          for name in ${!MIRROR_*}; do export "${name#MIRROR_}=${!name}"; done
                          "$@"
                        )
                        mirrored put "$MIRROR_AWS_ENDPOINT_URL/$bucket"
                        mirrored upload
                        mirrored delete-released "$list" || echo $?
                        mirrored aws s3 ls "$changed" > /dev/null && echo kept
                        delete-released "$list"
                        aws s3 ls "$changed" || echo deleted
                        """, root, environment)
                        .expect(0)
                        .out()
                        .lines())
                .containsExactly("2", "kept", "deleted");
    }

    @ParameterizedTest
    @CsvSource({
        "us-east-1, '', amazon",
        "eu-west-2, '', amazon",
        "cn-north-1, '', amazon-cn",
        "us-gov-west-1, '', amazon-us-gov",
        "us-east-1, https://Store.example:443/tenant/, https://store.example/tenant",
        "us-east-1, https://minio.eu-west-1.elb.amazonaws.com, https://minio.eu-west-1.elb.amazonaws.com",
        "us-east-1, http://127.0.0.1:9000, http://127.0.0.1:9000"
    })
    void theScriptNamesAPlaceAsTheServiceDoes(String region, String endpoint, String place) throws Exception {
        Files.writeString(root.resolve("list"), "{\"path\": \"s3://bucket/a\", \"at\": [\"nowhere\"]}");
        Map<String, String> environment = withoutOtherSettings(Map.of(
                "AWS_REGION",
                region,
                "AWS_ENDPOINT_URL",
                endpoint,
                "AWS_ACCESS_KEY_ID",
                "a",
                "AWS_SECRET_ACCESS_KEY",
                "b"));
        assertThat(
                        endpoint.isEmpty()
                                ? Place.ofAmazon(region)
                                : Place.ofEndpoint(URI.create(endpoint)).onAnyMachine())
                .isEqualTo(new Place(place));
        assertThat(Manual.bash(ONLY_SIGNING + "delete-released list", root, environment)
                        .expect(2)
                        .err())
                .contains("lead to " + place + ".");
    }

    @ParameterizedTest
    @EnumSource(names = {"MINIO", "SEAWEED_FS"})
    void inABucket(Server server) throws Exception {
        assertOnlyTheChangedFileStays(BUCKET + generated() + UPLOAD + RELEASE + """
                echo later | aws s3 cp - "$changed"
                delete-released ../absent && echo passed
                delete-released ../first
                delete-released "$list" || echo stopped
                aws s3 cp "$changed" -
                aws s3 ls --recursive "$TOP" | grep -c parquet
                """, environmentOf(server));
    }

    /** Under {@code unique: false} they are late rows. The script compares whole seconds. */
    @Test
    void equalBytesThatWereWrittenAgainStay() throws Exception {
        assertThat(Manual.bash(BUCKET + generated() + UPLOAD + RELEASE + """
                        export TZ=Asia/Kolkata
                        sleep 1
                        aws s3 cp --quiet "source/${changed#"$TOP"}" "$changed"
                        delete-released ../first
                        delete-released "$list" || echo stopped
                        aws s3 ls --recursive "$TOP" | grep -c parquet
                        """, root, environmentOf(Server.MINIO))
                        .expect(0)
                        .out()
                        .lines())
                .containsExactly("stopped", "1");
    }

    @ParameterizedTest
    @CsvSource({"MINIO, a", "SEAWEED_FS, a", "MINIO, a\tb"})
    void versioningKeepsEqualBytesThatArriveAfterTheListing(Server server, String name) throws Exception {
        Map<String, String> environment = environmentOf(server);
        environment.put("NAME", name);
        assertThat(Manual.bash(BUCKET + VERSIONING + TWO_OBJECTS + """
                        aws() { [[ $2 != delete-object* ]] || write_again; command aws "$@"; }
                        """ + DELETE_AND_SHOW, root, environment)
                        .expect(0)
                        .out()
                        .lines())
                .containsExactly("stopped", name);
    }

    /** The store deletes, and then the script is killed, the answer is lost, or the CLI sends the request again. */
    @ParameterizedTest
    @CsvSource({"SEAWEED_FS, kill -KILL $$ $BASHPID", "MINIO, return 255", "MINIO, 'command aws \"$@\"'"})
    void aLateVersionComesBackWithoutTheDeletionsAnswer(Server server, String then) throws Exception {
        Map<String, String> environment = environmentOf(server);
        environment.put("NAME", "a");
        environment.put("TMPDIR", root.toString());
        String wrapper = """
                aws() {
                  [[ $2 == delete-objects ]] || { command aws "$@"; return; }
                  write_again; command aws "$@" > /dev/null; %s
                }
                """.formatted(then);
        String killedRun = then.startsWith("kill") ? "export -f aws write_again; delete-released list || true\n" : "";
        assertThat(Manual.bash(
                                BUCKET + VERSIONING + TWO_OBJECTS + wrapper + killedRun + DELETE_AND_SHOW,
                                root,
                                environment)
                        .expect(0)
                        .out()
                        .lines())
                .containsExactly("stopped", "a");
    }

    /** No server of these tests knows that condition, so the CLI's wrapper answers for one that does, or that rejects it. */
    @ParameterizedTest
    @CsvSource({
        "'write_again; jq \"{Errors: .Delete.Objects}\" \"$request\"', stopped a",
        "'write_again; return 254', stopped a",
        "'return 254', ''",
        "'echo \"An error occurred (NotImplemented) (reached max retries: 0)\" >&2; return 255', ''"
    })
    void theTimeIsAConditionUnlessTheStoreRejectsIt(String answer, String left) throws Exception {
        Map<String, String> environment = environmentOf(Server.MINIO);
        environment.put("NAME", "a");
        assertThat(Manual.bash(BUCKET + TWO_OBJECTS + """
                        aws() {
                          local request=${4:-}; request=${request#file://}
                          if [[ $2 == delete-objects ]] && grep -q LastModifiedTime "$request"; then %s; else command aws "$@"; fi
                        }
                        """.formatted(answer) + DELETE_AND_SHOW, root, environment)
                        .expect(0)
                        .out()
                        .strip()
                        .replace('\n', ' '))
                .isEqualTo(left);
    }

    /** SeaweedFS lists objects in UTC, and versions in its machine's time zone. */
    @ParameterizedTest
    @CsvSource({"-5, -05:00, write_again, stopped a", "5.5, +05:30, true, ''"})
    void theStoresTimeZoneChangesNothing(String hours, String zone, String before, String left) throws Exception {
        assertThat(leftOfVersionedBucket("""
                        [[ $2 != delete-objects ]] || %s
                        [[ $2 == list-object-versions ]] || { command aws "$@"; return; }
                        command aws "$@" | jq '(.. | .LastModified? // empty) |=
                          (.[:19] + "Z" | fromdate + %s * 3600 | todate[:19]) + (.[19:] | rtrimstr("+00:00")) + "%s"'
                        """.formatted(before, hours, zone))).isEqualTo(left);
    }

    /** An error that passes is outwaited. One that lasts is no success, since a late file may then be hidden. */
    @ParameterizedTest
    @CsvSource({
        "write_again, SlowDown, mkdir throttled, stopped a",
        "true, SlowDown, mkdir throttled, ''",
        "write_again, AccessDenied, true, stopped"
    })
    void versionsThatCannotBeListedAreNotTakenForAbsent(String before, String code, String when, String left)
            throws Exception {
        assertThat(leftOfVersionedBucket("""
                        [[ $2 != delete-objects ]] || %s
                        if [[ $2 == list-object-versions ]] && %s 2> /dev/null; then
                          echo "An error occurred (%s)" >&2; return 254
                        fi
                        command aws "$@"
                        """.formatted(before, when, code))).isEqualTo(left);
    }

    /** After the first answer, the wrapper rejects a request that has lost its condition of time. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "echo 'An error occurred (SlowDown)' >&2; return 254",
                "jq '{Errors: [.Delete.Objects[] | {Key, Code: \"InternalError\"}]}' \"$lane/request\""
            })
    void aPassingErrorCostsNeitherTheDeletionNorItsCondition(String answer) throws Exception {
        assertThat(leftOfVersionedBucket("""
                        if [[ $2 == delete-objects ]] && mkdir failed 2> /dev/null; then %s; return; fi
                        [[ $2 != delete-objects ]] || grep -q LastModifiedTime "$lane/request" || return 254
                        command aws "$@"
                        """.formatted(answer))).isEmpty();
    }

    @Test
    void aFailureOfJqIsNoSuccess() throws Exception {
        Map<String, String> environment = environmentOf(Server.MINIO);
        environment.put("NAME", "a");
        assertThat(Manual.bash(BUCKET + TWO_OBJECTS + """
                        jq() { [[ $1 != any\\(* ]] && command jq "$@"; }
                        export -f jq
                        delete-released list || echo stopped
                        """, root, environment)
                        .expect(0)
                        .out()
                        .lines())
                .containsExactly("stopped");
    }

    @Test
    void aLargeFileFromBeforeTheVersioningIsDeleted() throws Exception {
        Map<String, String> environment = environmentOf(Server.SEAWEED_FS);
        assertThat(Manual.bash(BUCKET + """
                        head -c 10000000 /dev/zero > large
                        put --upload-file large "$AWS_ENDPOINT_URL/$bucket/source/large"
                        NAME=a
                        """ + VERSIONING + TWO_OBJECTS + """
                        grep -c large list
                        delete-released list
                        aws s3api head-object --bucket "$bucket" --key source/large 2>&1 | grep -o 404 || true
                        """, root, environment)
                        .expect(0)
                        .out()
                        .lines())
                .containsExactly("1", "404");
    }

    /** Two shards share each kind of batch, and three pages of another's files lie between theirs. */
    @ParameterizedTest
    @EnumSource(names = {"MINIO", "SEAWEED_FS"})
    void batchesSkipTheFilesOfOtherShards(Server server) throws Exception {
        assertThat(Manual.bash(BUCKET + """
                        mkdir -p source/{0,1,2}/{a,a-b}
                        touch source/{0,2}/{a,a-b}/{1..300} source/1/a/other{1000..3999}
                        """ + DELETE_ALL_BUT_OTHERS + """
                        grep -c other2500 answers || true
                        aws s3 ls --recursive "$TOP" | grep -o 'source/.*[^/]$' | sed 's/[0-9]*$//' | uniq -c | xargs
                        """, root, environmentOf(server))
                        .expect(0)
                        .out()
                        .lines())
                .containsExactly("0", "3000 source/1/a/other");
    }

    @Test
    void smallShardsShareAPage() throws Exception {
        assertThat(Manual.bash(
                                BUCKET + """
                        mkdir -p source/{1..9}
                        touch source/{1..9}/a
                        """ + DELETE_ALL_BUT_OTHERS + "grep -c Contents answers",
                                root,
                                environmentOf(Server.MINIO))
                        .expect(0)
                        .out()
                        .lines())
                .containsExactly("1");
    }

    /** Deletes two objects through a wrapper of the CLI with this body. */
    private String leftOfVersionedBucket(String wrapper) throws Exception {
        Map<String, String> environment = environmentOf(Server.MINIO);
        environment.put("NAME", "a");
        String script = BUCKET + VERSIONING + TWO_OBJECTS + "aws() {\n" + wrapper + "}\n" + DELETE_AND_SHOW;
        return Manual.bash(script, root, environment).expect(0).out().strip().replace('\n', ' ');
    }

    /** Writes a data set, and gives the command that enters its folder. */
    private String generated() {
        Result.run(
                        "generate",
                        "--out",
                        root.resolve("it's data"),
                        "--rows=100",
                        "--workspaces=4",
                        "--shards=2",
                        "--damage=none")
                .expect(0);
        return "cd \"it's data\"\n";
    }

    private Map<String, String> environmentOf(Server server) throws IOException {
        Map<String, String> environment = withoutOtherSettings(server.started().environment());
        environment.put("TOP", "s3://bucket%d/source/".formatted(BUCKETS.incrementAndGet()));
        return environment;
    }

    private Map<String, String> withoutOtherSettings(Map<String, String> settings) {
        Map<String, String> environment = new HashMap<>(settings);
        environment.put("AWS_CONFIG_FILE", root + "/absent");
        environment.put("AWS_SHARED_CREDENTIALS_FILE", root + "/absent");
        environment.put("AWS_EC2_METADATA_DISABLED", "true");
        return environment;
    }

    private void assertOnlyTheChangedFileStays(String script, Map<String, String> environment) throws Exception {
        assertThat(Manual.bash(script, root, environment).expect(0).out().lines())
                .containsExactly("stopped", "later", "1");
    }
}
