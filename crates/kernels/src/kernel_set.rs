//! Run-time selection of a SIMD backend.

use crate::simd;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backend {
    Portable(simd::portable::Portable),
    #[cfg(target_arch = "x86_64")]
    Avx2(simd::avx2::Avx2),
    #[cfg(target_arch = "x86_64")]
    Avx512(simd::avx512::Avx512),
    #[cfg(target_arch = "aarch64")]
    Neon(simd::neon::Neon),
}

/// Evaluates `$body` with `$simd` bound to the backend of `$kernels`, in a function that has its target features.
macro_rules! dispatch {
    ($kernels:expr, |$simd:ident| $body:expr) => {
        match $kernels.backend {
            $crate::kernel_set::Backend::Portable($simd) => $crate::simd::Simd::vectorize(
                $simd,
                #[inline(always)]
                || $body,
            ),
            #[cfg(target_arch = "x86_64")]
            $crate::kernel_set::Backend::Avx2($simd) => $crate::simd::Simd::vectorize(
                $simd,
                #[inline(always)]
                || $body,
            ),
            #[cfg(target_arch = "x86_64")]
            $crate::kernel_set::Backend::Avx512($simd) => $crate::simd::Simd::vectorize(
                $simd,
                #[inline(always)]
                || $body,
            ),
            #[cfg(target_arch = "aarch64")]
            $crate::kernel_set::Backend::Neon($simd) => $crate::simd::Simd::vectorize(
                $simd,
                #[inline(always)]
                || $body,
            ),
        }
    };
}
pub(crate) use dispatch;

/// A kernel set that this CPU supports. All kernel sets give identical results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kernels {
    pub(crate) backend: Backend,
}

#[derive(Debug, thiserror::Error)]
#[error("kernel set {name:?} is unknown or unsupported by this CPU; available: {}", available_names.join(", "))]
pub struct KernelSetError {
    name: String,
    available_names: Vec<&'static str>,
}

impl Kernels {
    /// Returns the fastest kernel set that this CPU supports.
    pub fn detect() -> Self {
        *Self::list_available().last().expect("the portable kernel set is always available")
    }

    /// Returns the supported kernel sets, from the portable one to the fastest.
    pub fn list_available() -> Vec<Self> {
        let backends = [
            Some(Backend::Portable(simd::portable::Portable)),
            #[cfg(target_arch = "x86_64")]
            simd::avx2::Avx2::detect().map(Backend::Avx2),
            #[cfg(target_arch = "x86_64")]
            simd::avx512::Avx512::detect().map(Backend::Avx512),
            #[cfg(target_arch = "aarch64")]
            simd::neon::Neon::detect().map(Backend::Neon),
        ];
        backends.into_iter().flatten().map(|backend| Self { backend }).collect()
    }

    /// Accepts `portable`, `avx2`, `avx512` and `neon`, in any letter case.
    pub fn from_name(name: &str) -> Result<Self, KernelSetError> {
        let available = Self::list_available();
        available.iter().copied().find(|kernels| kernels.get_name().eq_ignore_ascii_case(name.trim())).ok_or_else(
            || KernelSetError {
                name: name.to_owned(),
                available_names: available.iter().map(|kernels| kernels.get_name()).collect(),
            },
        )
    }

    pub fn get_name(self) -> &'static str {
        match self.backend {
            Backend::Portable(_) => "portable",
            #[cfg(target_arch = "x86_64")]
            Backend::Avx2(_) => "avx2",
            #[cfg(target_arch = "x86_64")]
            Backend::Avx512(_) => "avx512",
            #[cfg(target_arch = "aarch64")]
            Backend::Neon(_) => "neon",
        }
    }
}
