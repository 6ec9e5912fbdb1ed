package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.control.OnSite;
import shardproof.job.Job;
import tools.jackson.databind.node.ObjectNode;

/** A client of the API can send a job that no job file could state. */
class JobOfARequestTest extends OnSite {
    @Test
    void aGateTakesNoCsvSourceThatHasNeitherACountNorATable() throws IOException {
        site.write("cut/a.csv", "id\n1\n");
        site.write("copy/a.csv", "id\n1\n");
        site.verifyAs("""
                name: cut
                columns: {id: int}
                key: [id]
                source: {path: cut/, format: csv, database: 'postgresql://reader@127.0.0.1:1/none', table: t}
                archive: {path: copy/, format: csv}
                """);
        ObjectNode sent = Json.MAPPER.valueToTree(site.job());
        ((ObjectNode) sent.at("/sources/0")).remove("database");
        Job bare = Json.MAPPER.treeToValue(sent, Job.class);
        List<Request.Claim> claims = List.of(new Request.Claim(0, null, null));

        assertThatThrownBy(() -> site.call(new Request.Check(bare, claims, true)))
                .isInstanceOf(BadInputException.class);
        assertThat(site.shardState(0).releases()).isEmpty();
    }
}
