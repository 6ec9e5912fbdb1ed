/** Writes manifests, and holds listings against them. */
package shardproof.worker.manifest;
