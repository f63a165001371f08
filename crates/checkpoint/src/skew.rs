//! S3 refuses a request whose signature is dated over 15 minutes from its own clock. This learns the server's time
//! from such a refusal, and signs by that from then on. Until then, requests pass through untouched.

use std::error::Error;
use std::io;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};
use std::time::{Duration, Instant, SystemTime};

use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PercentEncodingMode, SignableBody, SignableRequest, SigningSettings, UriPathNormalizationMode, sign,
};
use aws_sigv4::sign::v4::SigningParams;
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{Certificate, ClientOptions, CredentialProvider};

use crate::progress::{Progress, Uploader};

/// A smaller difference is not why a request was refused.
const TOLERANCE: Duration = Duration::from_secs(4 * 60);
const SIGNATURE_HEADERS: [&str; 3] = ["authorization", "x-amz-date", "x-amz-security-token"];

tokio::task_local! {
    /// An ETag that the requests made meanwhile are to name. The S3 client has no conditional deletion of its own.
    pub(crate) static IF_MATCH: Option<String>;
}

/// Builds a client that works whatever this machine's clock says.
pub(crate) fn build(settings: AmazonS3Builder) -> object_store::Result<AmazonS3> {
    let signer = Arc::new(Signer::default());
    let client = settings.with_http_connector(Connector(signer.clone())).build()?;
    // A provider that fetches its credentials keeps a connection, and so must not be kept alive by one.
    signer.credentials.get_or_init(|| Arc::downgrade(client.credentials()));
    Ok(client)
}

#[derive(Debug, Default)]
struct Signer {
    credentials: OnceLock<Weak<dyn CredentialProvider<Credential = AwsCredential>>>,
    /// What the server's clock read, and when. Later jumps of our own clock do not move this.
    reading: Mutex<Option<(SystemTime, Instant)>>,
}

impl Signer {
    fn server_time(&self) -> Option<SystemTime> {
        self.reading.lock().unwrap_or_else(PoisonError::into_inner).map(|(time, at)| time + at.elapsed())
    }

    /// Gives the server's time, if this is a refusal that the date of the signature explains.
    fn learn(&self, response: &HttpResponse, signed_at: SystemTime) -> Option<SystemTime> {
        let date =
            response.headers().get("date").filter(|_| matches!(response.status().as_u16(), 400 | 403))?;
        let time = httpdate::parse_http_date(date.to_str().ok()?).ok()?;
        let skew = time.duration_since(signed_at).unwrap_or_else(|behind| behind.duration());
        (skew > TOLERANCE).then(|| {
            tracing::warn!(?skew, "the S3 server's clock differs from ours, so requests will go by its time");
            *self.reading.lock().unwrap_or_else(PoisonError::into_inner) = Some((time, Instant::now()));
            time
        })
    }

    async fn redate(
        &self,
        request: &mut HttpRequest,
        region: &str,
        time: SystemTime,
    ) -> Result<(), HttpError> {
        let signing = async {
            let provider = self.credentials.get().and_then(Weak::upgrade).ok_or("the store is closed")?;
            sign_at(request, &*provider.get_credential().await?, region, time)
        };
        signing.await.map_err(|error| HttpError::new(HttpErrorKind::Unknown, io::Error::other(error)))
    }
}

#[derive(Debug)]
struct Connector(Arc<Signer>);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let unusable = |source| object_store::Error::Generic { store: "S3", source };
        let bundle = private_authorities().map_err(unusable)?;
        let authorities = Certificate::from_pem_bundle(&bundle)?;
        let trusting = authorities.into_iter().fold(options.clone(), ClientOptions::with_root_certificate);
        let client = ReqwestConnector::default().connect(&trusting)?;
        Ok(HttpClient::new(Service {
            client,
            uploader: Uploader::new(options.clone(), bundle),
            signer: self.0.clone(),
        }))
    }
}

/// The certificates that `AWS_CA_BUNDLE` names, as PEM. They are trusted beside the system's.
fn private_authorities() -> Result<Vec<u8>, Box<dyn Error + Send + Sync>> {
    let Some(path) = std::env::var_os("AWS_CA_BUNDLE").filter(|path| !path.is_empty()) else {
        return Ok(Vec::new());
    };
    Ok(std::fs::read(&path)
        .map_err(|error| format!("cannot read AWS_CA_BUNDLE, {}: {error}", path.display()))?)
}

#[derive(Debug)]
struct Service {
    client: HttpClient,
    uploader: Uploader,
    signer: Arc<Signer>,
}

impl Service {
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let answer = match request.extensions().get::<Progress>().cloned() {
            Some(progress) => self.uploader.send(request, progress).await,
            None => self.client.execute(request).await.map_err(retry_if_interrupted),
        };
        answer.map_err(name_why_unconnected)
    }
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(region) = signed_region(&request) else { return self.send(request).await };
        if let Ok(Some(e_tag)) = IF_MATCH.try_with(|e_tag| e_tag.as_ref()?.parse().ok()) {
            request.headers_mut().insert("if-match", e_tag);
        }
        let known = self.signer.server_time();
        if let Some(time) = known {
            self.signer.redate(&mut request, &region, time).await?;
        }
        let signed_at = known.unwrap_or_else(SystemTime::now);
        let response = self.send(request.clone()).await?;
        let Some(time) = self.signer.learn(&response, signed_at) else { return Ok(response) };
        self.signer.redate(&mut request, &region, time).await?;
        self.send(request).await
    }
}

/// The HTTP client says only that it could not send. The cause, such as a certificate that is not trusted, is at the end of the chain.
fn name_why_unconnected(error: HttpError) -> HttpError {
    match std::iter::successors(error.source(), |&it| it.source()).last() {
        Some(cause) if error.kind() == HttpErrorKind::Connect => {
            HttpError::new(HttpErrorKind::Connect, io::Error::other(format!("cannot connect: {cause}")))
        }
        _ => error,
    }
}

/// The S3 client would not send a conditional write again after its connection was reset. All of ours can bear that.
fn retry_if_interrupted(error: HttpError) -> HttpError {
    if error.kind() == HttpErrorKind::Interrupted {
        HttpError::new(HttpErrorKind::Request, error)
    } else {
        error
    }
}

/// None unless the request is signed for S3 itself. Those that fetch credentials are not.
fn signed_region(request: &HttpRequest) -> Option<String> {
    let (scope, _) = request.headers().get("authorization")?.to_str().ok()?.split_once("/s3/aws4_request")?;
    Some(scope.rsplit_once('/')?.1.into())
}

/// Replaces a request's signature. The body's digest is among its headers already.
fn sign_at(
    request: &mut HttpRequest,
    credential: &AwsCredential,
    region: &str,
    time: SystemTime,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    for name in SIGNATURE_HEADERS {
        request.headers_mut().remove(name);
    }
    let AwsCredential { key_id, secret_key, token } = credential;
    let identity = Credentials::new(key_id, secret_key, token.clone(), None, "store").into();
    let mut settings = SigningSettings::default();
    settings.percent_encoding_mode = PercentEncodingMode::Single;
    settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
    let params = SigningParams::builder().identity(&identity).region(region).name("s3").time(time);
    let digest = request.headers().get("x-amz-content-sha256").ok_or("the body has no digest")?.to_str()?;
    let headers =
        request.headers().iter().filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?)));
    let body = SignableBody::Precomputed(digest.into());
    let signable = SignableRequest::new(request.method().as_str(), request.uri().to_string(), headers, body)?;
    let (instructions, _) = sign(signable, &params.settings(settings).build()?.into())?.into_parts();
    instructions.apply_to_request_http1x(request);
    Ok(())
}
