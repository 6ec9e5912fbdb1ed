"""A bucket in memory that answers slowly, so that a job on tiny files lasts as long on a busy machine as on an idle one."""

import asyncio
import math
import time
from collections import Counter
from dataclasses import replace

from s3 import Answer, Endpoint, Objects, Request, error

SAVED_REQUESTS = 30


class Allowance:
    """A rate of requests, of which a few can be saved up."""

    def __init__(self) -> None:
        self._granted_until = 0.0

    def grant(self, requests_a_second: float) -> bool:
        now = time.monotonic()
        if self._granted_until > now:
            return False
        self._granted_until = max(self._granted_until, now - SAVED_REQUESTS / requests_a_second) + 1 / requests_a_second
        return True


class Bucket(Objects):
    """It has the calls of a `stores.Store`."""

    def __init__(self, host: str) -> None:
        super().__init__()
        self.url = "s3://costs/"
        self.delay_s = 0.03
        self.delay_s_per_listed_key = 0.0
        self.delay_s_per_read = 0.0
        self.requests_a_second = math.inf
        self.hangs = False
        self.requests: Counter[str] = Counter()
        # When each read of a source file began.
        self.read_at: list[float] = []
        self._allowance = Allowance()
        self._endpoint = Endpoint(host, self._serve)
        keys = {"AWS_ACCESS_KEY_ID": "unchecked", "AWS_SECRET_ACCESS_KEY": "unchecked"}
        self.environment = self._endpoint.environment | keys

    async def _serve(self, request: Request) -> None:
        answer = await self._answer_slowly(request)
        request.writer.write(request.begin(replace(answer, headers=answer.headers | {"Server": "MinIO"})))

    async def _answer_slowly(self, request: Request) -> Answer:
        granted = self._allowance.grant(self.requests_a_second)
        await asyncio.sleep(self.delay_s)
        while self.hangs:
            await asyncio.sleep(0.1)
        self.requests["granted" if granted else "turned away"] += 1
        if not granted:
            return error(503, "SlowDown")
        answer = self.answer(request)
        self.requests["listed keys"] += answer.listed_keys
        await asyncio.sleep(self.delay_s_per_listed_key * answer.listed_keys)
        if request.method == "GET" and "/source/" in request.key and answer.status < 300:
            self.read_at.append(time.monotonic())
            await asyncio.sleep(self.delay_s_per_read)
        return answer
