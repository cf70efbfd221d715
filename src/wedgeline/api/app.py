"""Assembles the HTTP API: the token check, the routes, and the status of each error."""

import hmac
import importlib.metadata
from collections import Counter

from fastapi import Depends, FastAPI, Request
from fastapi.exceptions import RequestValidationError
from fastapi.responses import JSONResponse
from fastapi.routing import APIRoute
from starlette.datastructures import Headers
from starlette.types import ASGIApp, Receive, Scope, Send

from wedgeline import errors
from wedgeline.api.backend import Backend
from wedgeline.api.openapi import COMPONENT_SCHEMAS
from wedgeline.api.routes import router
from wedgeline.api.waiting import WaitTimeoutError

# An error has the status of its nearest base class.
ERROR_STATUSES: dict[type, int] = {
    errors.RunNotFoundError: 404,
    errors.RunExistsError: 409,
    errors.PreconditionError: 409,
    errors.InvalidRequestError: 422,
    WaitTimeoutError: 504,
    errors.WedgelineError: 503,
}
REPEATABLE_PARAMETERS = {"where"}


class TokenCheck:
    """Refuses each request without the token, before it is routed and before its body is read."""

    def __init__(self, app: ASGIApp, token: str) -> None:
        self._app, self._token = app, token.encode()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        scheme, _, token = Headers(scope=scope).get("authorization", "").partition(" ")
        if scheme.lower() == "bearer" and hmac.compare_digest(token.strip().encode(), self._token):
            await self._app(scope, receive, send)
        else:
            detail = "send the header `Authorization: Bearer TOKEN`, with the content of the API's token file"
            await JSONResponse({"detail": detail}, 401, {"WWW-Authenticate": "Bearer"})(scope, receive, send)


async def _validate_parameter_names(request: Request) -> None:
    """A misspelled filter or `wait` would otherwise be ignored, and give a wrong answer."""
    route: APIRoute = request.scope["route"]
    known_names = [parameter.name for parameter in route.dependant.query_params]
    for name, count in Counter(name for name, _ in request.query_params.multi_items()).items():
        if name not in known_names:
            expected = ", ".join(known_names) or "none"
            raise errors.InvalidRequestError(f"the query parameter {name!r:.200} is unknown, expected {expected}")
        if count > 1 and name not in REPEATABLE_PARAMETERS:
            raise errors.InvalidRequestError(f"the query parameter {name} is given {count} times, expected once")


async def _report_error(_: Request, error: Exception) -> JSONResponse:
    status = next(ERROR_STATUSES[base] for base in type(error).__mro__ if base in ERROR_STATUSES)
    return JSONResponse({"detail": str(error)}, status)


async def _report_invalid_parameter(_: Request, error: Exception) -> JSONResponse:
    assert isinstance(error, RequestValidationError)
    problems = (f"{each['loc'][-1]} is {each['input']!r:.200}: {each['msg']}" for each in error.errors())
    return JSONResponse({"detail": "; ".join(problems)}, 422)


def create_app(backend: Backend, token: str) -> FastAPI:
    app = FastAPI(
        title="wedgeline",
        version=importlib.metadata.version("wedgeline"),
        openapi_url=None,  # This also omits FastAPI's pages, which load scripts from another site.
        redirect_slashes=False,
        generate_unique_id_function=lambda route: route.name,
        exception_handlers={errors.WedgelineError: _report_error, RequestValidationError: _report_invalid_parameter},
    )
    app.state.backend = backend
    app.add_middleware(TokenCheck, token=token)
    app.include_router(router, dependencies=[Depends(_validate_parameter_names)])
    security_schemes = {"token": {"type": "http", "scheme": "bearer"}}
    document = app.openapi() | {
        "components": {"schemas": COMPONENT_SCHEMAS, "securitySchemes": security_schemes},
        "security": [{"token": []}],
    }
    app.add_route("/openapi.json", lambda _: JSONResponse(document), ["GET"])
    return app
