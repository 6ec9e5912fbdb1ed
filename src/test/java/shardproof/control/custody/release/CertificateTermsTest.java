package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Envelope;
import shardproof.common.Json;
import shardproof.control.OnSite;
import shardproof.control.Site;
import shardproof.reconcile.Verdict;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class CertificateTermsTest extends OnSite {
    @Test
    void aPlainJobStatesItsColumnsKeyAndRuleInTheFirstVersion() throws Exception {
        site.verify();
        JsonNode statement = open(site.certificate(1));
        assertThat(statement.get("predicateType").asString()).isEqualTo("urn:shardproof:certificate:v1");
        JsonNode terms = statement.get("predicate");
        assertThat(terms.get("columns"))
                .hasToString(json("{'workspace':'int','id':'int','title':'string','body':'string'}"));
        assertThat(terms.get("key")).hasToString(json("['workspace','id']"));
        assertThat(terms.get("shards")).hasToString(json("{'count':3,'column':'workspace','rule':'modulo'}"));
        assertThat(terms.propertyNames()).doesNotContain("range", "optional");
        assertThat(terms.get("archive").propertyNames()).containsExactly("path");
    }

    @Test
    void everySettingIsStatedUnderItsOwnKey() throws Exception {
        site.write("counts.csv", "shard,rows\n0,4\n1,4\n2,4\n");
        site.write("job.yaml", """
                name: notes
                columns: {workspace: int, id: int, title: string, text: string, tags: "list<string>"}
                key: [workspace, id]
                optional: [tags]
                range: {column: id, from: 1, before: 3}
                shards: {count: 3, column: workspace, rule: modulo}
                source: {path: "source/shard={shard}/", rows: counts.csv, snapshot: monday, names: {text: body}}
                archive:
                  path: archive/workspace={workspace}/
                  live: true
                  keptUntil: 2999-01-01
                  names: {text: body}
                  uncompared: [_ingested_at]
                  skip: [_temporary]
                """);
        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);
        Reply.Signed signed = site.release(1, null).signed();

        JsonNode certificate = open(signed.certificate());
        assertThat(certificate.get("predicateType").asString()).isEqualTo("urn:shardproof:certificate:v2");
        var terms = (ObjectNode) certificate.get("predicate");
        assertThat(terms.at("/columns/tags").asString()).isEqualTo("list<string>");
        assertThat(terms.get("optional")).hasToString(json("['tags']"));
        assertThat(terms.get("range")).hasToString(json("{'column':'id','from':'1','before':'3'}"));
        assertThat(terms.withObjectProperty("source").without("path"))
                .hasToString(json("{'names':{'text':'body'},'snapshot':'monday','rows':4}"));
        assertThat(terms.withObjectProperty("archive").without("path"))
                .hasToString(
                        json(
                                "{'names':{'text':'body'},'uncompared':['_ingested_at'],'skip':['_temporary'],'live':true,'keptUntil':'2999-01-01'}"));
        assertThat(terms.get("meaning").asString()).contains("claims nothing about other rows");

        JsonNode receipt = open(signed.receipt()).get("predicate");
        assertThat(receipt.get("range")).isEqualTo(terms.get("range"));
        assertThat(receipt.get("licenses").asString()).isEqualTo("export-files");
        assertThat(receipt.get("meaning").asString()).contains("no row outside the range", "no DELETE");
    }

    private JsonNode open(String envelope) throws BadEvidenceException {
        return Json.MAPPER.readTree(
                Envelope.open(envelope, site.call(new Request.Overview()).publicKey()));
    }

    private static String json(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }
}
