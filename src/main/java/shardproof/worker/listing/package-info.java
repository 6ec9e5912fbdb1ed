/** Lists a job's folders and tables, and groups their files into chunks. */
package shardproof.worker.listing;
